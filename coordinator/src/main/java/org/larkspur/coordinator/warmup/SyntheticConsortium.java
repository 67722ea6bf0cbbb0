package org.larkspur.coordinator.warmup;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.codec.WorkEncoder;

/** Sites that all hold the same few rows of noise, over and over, and answer at once on the caller's thread. */
final class SyntheticConsortium implements Consortium {
    private static final DatasetName DATASET = new DatasetName("made_up");
    private static final int SITES = 6;
    private static final int COLS = 80;
    private static final int ROWS = 24;
    private static final long ROWS_CLAIMED = 100_000;

    private final Map<DatasetName, Matrix> data = Map.of(
            DATASET,
            new Matrix(
                    ROWS,
                    COLS,
                    new SplittableRandom(1).doubles(ROWS * COLS, -1, 1).toArray()));
    private final Catalog catalog = new Catalog(
            IntStream.range(0, SITES).mapToObj(SyntheticConsortium::holding).toList());

    private static Holding holding(int site) {
        List<String> columns =
                IntStream.range(0, COLS).mapToObj(col -> "c" + col).toList();
        return new Holding(new SiteId("site-" + site), DATASET, columns, ROWS_CLAIMED, site, KeyDigest.EMPTY);
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public SiteRates rates(SiteId site) {
        return SiteRates.ASSUMED;
    }

    @Override
    public boolean shares(Fragment.Moments moments) {
        return true;
    }

    @Override
    public Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) {
        return new Pinned();
    }

    private Answer answer(Fragment fragment) {
        if (Bound.countedBy(fragment).isPresent()) {
            return new Cells(Matrix.filled(1, fragment.resultCols(), ROWS_CLAIMED));
        }
        boolean recalls =
                RowExpr.inputsFirst(fragment.roots()).stream().anyMatch(node -> node.op() instanceof RowOp.Recall);
        return recalls ? new Answer.Forgotten() : PlainEvaluator.evaluate(fragment, data);
    }

    private final class Pinned implements Federation {
        private final WorkEncoder encoder = new WorkEncoder();

        @Override
        public Catalog catalog() {
            return catalog;
        }

        @Override
        public Map<SiteId, DataVersion> versions() {
            return Map.of();
        }

        @Override
        public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) {
            encoder.encode(work);
            Map<Fragment, Answer> known = new IdentityHashMap<>();
            Map<SiteId, List<Answer>> answers = new HashMap<>();
            work.forEach((site, its) -> answers.put(
                    site,
                    its.fragments().stream()
                            .map(fragment -> known.computeIfAbsent(fragment, SyntheticConsortium.this::answer))
                            .toList()));
            return answers;
        }

        @Override
        public Traffic traffic() {
            return new Traffic(0, 0, 0);
        }

        @Override
        public void close() {}
    }
}
