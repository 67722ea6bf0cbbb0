package org.larkspur.site.moments;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.memory.BuildQueue;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.SharedBuilds;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.scan.Designs;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.SlowPaths;
import org.larkspur.site.scan.WideRows;

/** Finds or builds the {@link SharedTable} that a job's X'X can be derived from, where that pays ({@code journal/6201}). */
final class SharedTables {
    /** With more of its cells to correct, a job is as quick to multiply them all. */
    private static final double MOST_CHANGED = 0.1;

    private static final int REQUESTS_REMEMBERED = 1024;
    private static final Duration LATELY = Duration.ofMinutes(2);
    private static final long MOST_BYTES = 64L << 20;
    private static final long MOST_BYTES_OF_BASES = 8L << 20;

    /** What a job's table is derived from. */
    record Origin(SharedTable table, CorrectionConsumer.Source source, CurveFamily.Choice choice) {}

    private record BasisKey(DataVersion version, Lineage curves, Lineage gaps, CurveBasis.Trim trim) {}

    private record TableKey(BasisKey basis, CohortName cohort, Rules rules) {}

    private record Wish(BasisKey basis, Lineage design) {
        /** Cohorts with the very same design share their rows' products without a shared table. */
        boolean sharesOnlyCurvesWith(Wish other) {
            return basis.equals(other.basis) && !design.equals(other.design);
        }
    }

    private final Scan scan;
    private final TableOverlaps overlaps;
    private final SlowPaths slowPaths;
    private final BuildQueue queue;
    private final SharedBuilds<BasisKey, CurveBasis> bases;
    private final SharedBuilds<TableKey, SharedTable> tables;

    /** The jobs' tables that are being built, or wait to be. */
    private final Queue<Wish> underWay = new ConcurrentLinkedQueue<>();

    private final Cache<BasisKey, Boolean> wantedLately = Caffeine.newBuilder()
            .maximumSize(REQUESTS_REMEMBERED)
            .expireAfterWrite(LATELY)
            .executor(Runnable::run)
            .build();

    /** The first design that each shared table could have served. */
    private final Cache<TableKey, Lineage> asked = Caffeine.newBuilder()
            .maximumSize(REQUESTS_REMEMBERED)
            .executor(Runnable::run)
            .build();

    /** @param yielding drops one of the jobs' own tables, which have the same memory and are quicker to build again */
    SharedTables(Scan scan, TableOverlaps overlaps, SlowPaths slowPaths, WorkMemory memory, BooleanSupplier yielding) {
        this.slowPaths = slowPaths;
        this.scan = scan;
        this.overlaps = overlaps;
        this.queue = memory.buildQueue;
        this.bases = new SharedBuilds<>(memory.tables, MOST_BYTES_OF_BASES, CurveBasis::bytes, yielding);
        this.tables = new SharedBuilds<>(memory.tables, MOST_BYTES, SharedTable::bytes, yielding);
    }

    /**
     * Runs a job's build, once the shared table is there if it is to have one. That costs more than one job's own, so it is built
     * only for a second design: one that wants the same curves meanwhile, or the same curves and cohort later.
     */
    <V> V serve(Request request, Fragment.Moments moments, Function<Optional<Origin>, V> build) {
        Optional<CurveFamily.Choice> choice = choiceOf(moments);
        if (choice.isEmpty()) {
            return build.apply(Optional.empty());
        }
        CurveFamily family = choice.get().family();
        BasisKey basis = new BasisKey(
                request.snapshot().version(),
                family.curves().lineage(),
                family.gaps().lineage(),
                CurveBasis.Trim.of(choice.get().columns()));
        TableKey key = new TableKey(basis, request.nameOf(moments.cohort()), request.rules());
        Wish wish = new Wish(basis, moments.left().lineage());
        underWay.add(wish);
        wantedLately.put(basis, true);
        try {
            boolean pays = !asked.get(key, _ -> wish.design).equals(wish.design)
                    || underWay.stream().anyMatch(wish::sharesOnlyCurvesWith)
                    || tables.ready(key).isPresent();
            Optional<Origin> origin = pays ? originOf(request, moments.cohort(), choice.get(), key) : Optional.empty();
            if (origin.isEmpty()) {
                slowPaths.countUnsharedTable();
            }
            return build.apply(origin);
        } finally {
            underWay.remove(wish);
        }
    }

    /** Drops a table or a basis that no job has wanted lately, as those of an old version, and says whether there was one. */
    boolean dropsUnwanted() {
        return tables.dropsOne(key -> wantedLately.getIfPresent(key.basis) == null)
                || bases.dropsOne(key -> wantedLately.getIfPresent(key) == null);
    }

    /** Whether it is an X'X without weights, of columns that are computed from stored ones alone, and alike in every pass. */
    static boolean isOfOwnColumns(Fragment.Moments moments) {
        return moments.symmetric()
                && moments.weight().equals(RowExpr.ONE)
                && RowExpr.inputsFirst(moments.roots()).stream().allMatch(RowExpr::isRepeatable)
                && ColumnView.of(moments.left()).isEmpty();
    }

    /** Stored columns as they are have one table for all jobs already. Workers would each need the shared rows. */
    private Optional<CurveFamily.Choice> choiceOf(Fragment.Moments moments) {
        return isOfOwnColumns(moments) && !scan.isSharded()
                ? CurveFamily.of(Designs.of(moments.left()))
                : Optional.empty();
    }

    private Optional<Origin> originOf(Request request, Cohort cohort, CurveFamily.Choice choice, TableKey key) {
        Optional<WideRows> curves = WideRows.of(choice.family().curves(), request);
        if (curves.isEmpty() || request.rows(cohort.base()) < request.rules().threshold()) {
            return Optional.empty();
        }
        CurveBasis basis = tables.ready(key)
                .map(table -> table.basis)
                .orElseGet(() -> basisOf(request, cohort, choice.family(), curves.get(), key.basis));
        if (WideRows.of(basis.columns, request).isEmpty()
                || basis.changesInARow(choice) > MOST_CHANGED * choice.places().length) {
            return Optional.empty();
        }
        SharedTable table = tables.get(
                key,
                request::cancelled,
                jobs -> queue.run(
                        request.analyst(),
                        SharedTable.bytesToBuild(basis),
                        jobs,
                        () -> SharedTable.sum(scan, overlaps, request.shared(), cohort, basis, curves.get())));
        return WideRows.of(table.basis.columns, request)
                .filter(_ -> CorrectedTable.isPossible(table, choice))
                .map(columns ->
                        new Origin(table, new CorrectionConsumer.Source(table.basis, columns, curves.get()), choice));
    }

    private CurveBasis basisOf(Request request, Cohort cohort, CurveFamily family, WideRows curves, BasisKey key) {
        return bases.get(
                key,
                request::cancelled,
                jobs -> queue.run(request.analyst(), CurveSurvey.bytes(family.cols()), jobs, () -> {
                    CurveSurvey survey = new CurveSurvey(curves, request.rows(cohort.base()));
                    scan.submit(request.shared(), Cohort.allOf(cohort.base()), survey)
                            .join();
                    return new CurveBasis(family, key.trim, survey.sample());
                }));
    }
}
