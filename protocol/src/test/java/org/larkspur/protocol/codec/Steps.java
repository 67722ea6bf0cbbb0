package org.larkspur.protocol.codec;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.protocol.Wire;

/** Both ends of one link, and some work to send over it. */
final class Steps {
    static final SiteId SITE = new SiteId("lender-01");
    static final DatasetName LOANS = new DatasetName("loans");
    static final RowExpr X = RowExpr.source(LOANS, 400);
    static final Cohort ALL = Cohort.allOf(LOANS);

    private final DictionaryMirror mirror = new DictionaryMirror();
    private final WorkDecoder decoder = new WorkDecoder();
    private Wire.Step last;

    Work carry(WorkEncoder encoder, Work work) {
        ByteString bytes = encoder.encode(Map.of(SITE, work))
                .get(SITE)
                .message(Wire.Step.newBuilder().setTerm(7), mirror);
        last = Messages.parse(Wire.ToSite.getDefaultInstance(), bytes).getStep();
        return decoder.decode(last);
    }

    Wire.Step last() {
        return last;
    }

    static Matrix random(int rows, int cols, long seed) {
        return new Matrix(
                rows,
                cols,
                new SplittableRandom(seed).doubles((long) rows * cols).toArray());
    }

    /** A logistic gradient on standardized columns of a cohort, built afresh as a planner would. */
    static Work iteration(long job, long iteration) {
        RowExpr standard = X.select(IntStream.range(0, 380).toArray())
                .zip(BinaryOp.SUBTRACT, RowExpr.constant(random(1, 380, -job)))
                .zip(BinaryOp.DIVIDE, RowExpr.constant(random(1, 380, -job - 1_000_000)));
        RowExpr residual = standard.times(random(380, 1, iteration))
                .map(UnaryOp.SIGMOID)
                .zip(BinaryOp.SUBTRACT, RowExpr.source(new DatasetName("defaults"), 1));
        Cohort cohort = ALL.and(List.of(X.select(390).zip(BinaryOp.GREATER, RowExpr.constant(0.5))));
        return new Work(List.of(new Fragment.Cross(cohort, standard, residual)), Set.of());
    }

    static Work everyKind() {
        RowExpr two = X.select(3, 1);
        RowExpr one = two.fold(RowFold.INDEX_OF_MAX);
        RowExpr mixed = RowExpr.concat(List.of(
                one.choose(two, RowExpr.constant(0.0 / 0.0)),
                two.map(UnaryOp.EXP).kept()));
        Cohort cohort = ALL.and(List.of(one, X.select(9)));
        return new Work(
                List.of(
                        new Fragment.Sums(cohort, mixed),
                        new Fragment.Extremes(ALL, two.times(random(2, 3, 1)), true),
                        new Fragment.Extremes(ALL, two.zip(BinaryOp.POWER, one), false),
                        new Fragment.Cross(cohort, mixed, one.recalled()),
                        new Fragment.Moments(cohort, two, mixed, RowExpr.ONE),
                        new Fragment.KeptGramProduct(cohort, mixed, two, one, random(2, 2, 2)),
                        new Fragment.LogisticPath(
                                cohort,
                                two,
                                one,
                                RowExpr.ONE,
                                X.select(9),
                                new PathPoints(random(2, 3, 3), Optional.of(random(3, 5, 4))),
                                new PathTerms(true, false, 16, 0x1p-40, 0.5)),
                        new Fragment.Curvature(cohort, two, one)),
                Set.of(one.lineage(), two.lineage()));
    }
}
