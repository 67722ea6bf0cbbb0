package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LABELS;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.gate.Cleared;

class LogisticPathTest {
    private static final RowExpr ZERO = RowExpr.constant(0);
    private static final RowExpr LABEL = RowExpr.source(LABELS, 1);
    private static final PathTerms EVERYTHING = new PathTerms(true, true, 512, 0x1p-44, 0.9);

    private final Random random = new Random(5);

    @TempDir
    Path spill;

    private Lender lender(int rows, int cols, Lender.Cell cell) {
        return new Lender(
                Map.of(
                        LOANS,
                        table(rows, cols, cell),
                        LABELS,
                        table(rows, 1, (_, _) -> random.nextInt(5) == 0 ? 1 : 0)),
                spill);
    }

    private static RowExpr standardized(RowExpr columns) {
        return RowExpr.concat(List.of(zip(zip(columns, BinaryOp.SUBTRACT, 0.3), BinaryOp.DIVIDE, 1.7), RowExpr.ONE));
    }

    /** The first is zero. */
    private PathPoints points(RowExpr design, int count, double size) {
        return new PathPoints(table(design.cols(), count, (_, k) -> k == 0 ? 0 : size * random.nextGaussian()));
    }

    private static void assertRight(Lender lender, Fragment fragment) {
        Answer answer = lender.answer(fragment);
        assertThat(answer).isInstanceOf(Cells.class);
        Matrix actual = ((Cells) answer).values();
        Matrix expected = ((Cells) PlainEvaluator.evaluate(fragment, lender.data())).values();
        assertThat(actual).hasToString(expected.toString());
        for (int cell = 0; cell < expected.values().length; cell++) {
            double value = expected.values()[cell];
            assertThat(actual.values()[cell]).isCloseTo(value, within(2e-11 + 1e-13 * Math.abs(value)));
        }
    }

    @Test
    void everyKindOfDesignAgreesWithThePlainEvaluator() {
        try (Lender lender = lender(1500, 40, (row, col) -> switch (col) {
            case 5 -> row % 9 == 0 ? Double.NaN : random.nextGaussian();
            case 7 -> 50 + random.nextDouble();
            case 8 -> random.nextInt(4) == 0 ? 1 : 0;
            case 9 -> 0;
            default -> random.nextGaussian();
        })) {
            RowExpr loans = lender.read(LOANS);
            RowExpr finite =
                    loans.select(IntStream.range(1, 38).filter(col -> col != 5).toArray());
            RowExpr cleaned = zip(loans.map(UnaryOp.IS_NAN).choose(ZERO, loans), BinaryOp.MIN, 2);
            RowExpr inside = zip(loans.select(0), BinaryOp.GREATER, 0);
            List<RowExpr> designs = List.of(
                    finite,
                    standardized(finite),
                    standardized(standardized(finite)),
                    standardized(cleaned),
                    standardized(loans.select(3, 8)),
                    loans.select(30, 2, 2, 11, 39, 12, 13, 14, 30, 1),
                    RowExpr.concat(
                            List.of(RowExpr.ONE, finite, loans.select(1, 2).fold(RowFold.MAX))),
                    finite.zip(BinaryOp.MULTIPLY, inside),
                    RowExpr.ONE);
            int count = 0;
            for (RowExpr design : designs) {
                assertRight(
                        lender,
                        new Fragment.LogisticPath(
                                EVERYONE,
                                design,
                                LABEL,
                                RowExpr.ONE,
                                ZERO,
                                points(design, ++count, 0.02),
                                PathTerms.GRADIENTS));
                assertRight(
                        lender,
                        new Fragment.LogisticPath(
                                EVERYONE,
                                design,
                                LABEL,
                                inside,
                                loans.select(39),
                                points(design, 5, 0.02),
                                EVERYTHING));
                PathPoints mixed = new PathPoints(
                        points(design, 50, 0.02).basis(),
                        Optional.of(table(50, 53, (_, _) -> random.nextGaussian() / 7)));
                RowExpr weight = loans.select(38).map(UnaryOp.ABS);
                assertRight(
                        lender,
                        new Fragment.LogisticPath(where(inside), design, LABEL, weight, ZERO, mixed, EVERYTHING));
                assertRight(lender, new Fragment.Curvature(where(inside), design, weight));
                assertRight(lender, new Fragment.Curvature(EVERYONE, design, RowExpr.ONE));
            }
            RowExpr never = zip(loans.select(0), BinaryOp.GREATER, 99);
            assertRight(
                    lender,
                    new Fragment.LogisticPath(
                            where(never), finite, LABEL, RowExpr.ONE, ZERO, points(finite, 3, 0.02), EVERYTHING));
            assertRight(
                    lender,
                    new Fragment.LogisticPath(
                            EVERYONE, finite, LABEL, never, ZERO, points(finite, 3, 0.02), EVERYTHING));
            assertRight(lender, new Fragment.Curvature(where(never), finite, RowExpr.ONE));
        }
    }

    @Test
    void aWholeDescentOnASmallCohortNeedsNoSecondPass() {
        try (Lender lender = lender(
                2100,
                100,
                (_, col) -> col % 6 == 0
                        ? Math.exp(random.nextGaussian())
                        : col % 6 == 1 ? Math.floorDiv(random.nextInt(4), 3) : col == 2 ? 4 : random.nextGaussian())) {
            RowExpr design = standardized(lender.read(LOANS));
            Matrix path = Descents.path(
                    PlainEvaluator.rows(design, lender.data()), lender.data().get(LABELS), 150, 0.05, 0.5);
            assertRight(
                    lender,
                    new Fragment.LogisticPath(
                            EVERYONE, design, LABEL, RowExpr.ONE, ZERO, Descents.factored(path), EVERYTHING));
            assertThat(lender.evaluator().slowPaths().terms()).isZero();
        }
    }

    /** By then the bounds no longer look at the rows, and go by the column's range and the largest residual. */
    @Test
    void aRowThatDominatesIsFoundAtTheEndOfALongPass() {
        int rows = 40_000;
        try (Lender lender =
                lender(rows, 10, (row, col) -> col < 2 && row == rows - 1 ? 1e9 : 0.5 + random.nextDouble())) {
            RowExpr loans = lender.read(LOANS);
            RowExpr tame = loans.select(Splitter.range(2, 8));
            Fragment lawful = new Fragment.LogisticPath(
                    EVERYONE,
                    tame,
                    LABEL,
                    RowExpr.ONE,
                    ZERO,
                    new PathPoints(Matrix.filled(8, 1, 0)),
                    PathTerms.GRADIENTS);
            assertRight(lender, lawful);
            assertThat(lender.answer(lawful.with(EVERYONE, List.of(tame, LABEL, loans.select(0), ZERO))))
                    .isEqualTo(Refusal.DOMINATED_CELL);
            assertThat(lender.answer(lawful.with(
                            EVERYONE, List.of(loans.select(Splitter.range(1, 8)), LABEL, RowExpr.ONE, ZERO))))
                    .isEqualTo(Refusal.DOMINATED_CELL);
        }
    }

    @Test
    void oneRowOutsideTheTermsRefusesThePath() {
        double[] odd = {Double.NaN, 17, 0.5, -1};
        try (Lender lender = lender(
                700, 5, (row, col) -> col == 4 ? random.nextGaussian() : row == 699 ? odd[col] : random.nextInt(2))) {
            RowExpr loans = lender.read(LOANS);
            RowExpr x = loans.select(4);
            Fragment lawful = new Fragment.LogisticPath(
                    EVERYONE,
                    x,
                    LABEL,
                    RowExpr.ONE,
                    ZERO,
                    new PathPoints(Matrix.row(0, 1)),
                    new PathTerms(false, true, 16, 0, 0));
            assertRight(lender, lawful);
            assertThat(List.of(
                            List.of(loans.select(0), LABEL, RowExpr.ONE, ZERO),
                            List.of(loans.select(1), LABEL, RowExpr.ONE, ZERO),
                            List.of(loans.select(1), LABEL, ZERO, ZERO),
                            List.of(x, loans.select(2), RowExpr.ONE, ZERO),
                            List.of(x, LABEL, loans.select(3), ZERO),
                            List.of(x, LABEL, RowExpr.ONE, loans.select(0))))
                    .map(operands -> lender.answer(lawful.with(EVERYONE, operands)))
                    .containsOnly(Refusal.OUTSIDE_TERMS);
            assertThat(lender.answer(new Fragment.LogisticPath(
                            EVERYONE,
                            x,
                            LABEL,
                            RowExpr.ONE,
                            ZERO,
                            points(x, PathPoints.MOST + 1, 1),
                            PathTerms.GRADIENTS)))
                    .isEqualTo(Refusal.TOO_LARGE);
        }
    }

    /** Column 0 is a rare flag, has outliers or is nearly constant. The label or the mask may be rare, and a point wild. */
    @Test
    void aPathIsClearedExactlyIfEachOfItsStepsIs() {
        int cleared = 0;
        int trials = Integer.getInteger("trials", 160);
        for (int trial = 0; trial < trials; trial++) {
            int rows = random.nextInt(200, 1500);
            int rare = random.nextInt(35, 65);
            int kind = trial % 8;
            double huge = Math.pow(10, random.nextDouble(2, 6));
            Matrix loans = table(rows, random.nextBoolean() ? 3 : 12, (row, col) -> {
                int rank = row * 1511 % rows;
                return col > 0
                        ? random.nextGaussian()
                        : switch (kind) {
                            case 0 -> rank < rare ? 1 : 0;
                            case 1 -> rank < rare ? random.nextGaussian() : 3;
                            case 2 -> (rank < 2 ? huge : 1) * random.nextGaussian();
                            case 3 -> (rank < rare ? 100 * huge : 1) * random.nextGaussian();
                            case 4 -> 0.3 + (rank < rare ? 1 : 1e-7) * random.nextGaussian();
                            default -> (double) rank / rare;
                        };
            });
            Matrix labels = table(rows, 1, (row, _) -> (kind == 5 ? row < rare : random.nextBoolean()) ? 1 : 0);
            try (Lender lender = new Lender(Map.of(LOANS, loans, LABELS, labels), spill)) {
                RowExpr x = lender.read(LOANS);
                RowExpr design = List.of(x, standardized(x), standardized(zip(x, BinaryOp.MULTIPLY, 3)))
                        .get(random.nextInt(3));
                RowExpr weight = kind == 6 ? zip(x.select(0), BinaryOp.LESS, random.nextInt(1, 4)) : RowExpr.ONE;
                double size = kind == 7 ? 20 : kind == 2 || kind == 3 ? 0.01 / huge : 0.05;
                var path = new Fragment.LogisticPath(
                        EVERYONE,
                        design,
                        LABEL,
                        weight,
                        ZERO,
                        points(design, 3, size),
                        new PathTerms(kind != 7 && random.nextBoolean(), true, Double.POSITIVE_INFINITY, 0, 0));
                boolean stepsCleared = lender
                        .submit(Lender.ATTEMPT, Set.of(), Descents.stepped(path).toArray(Fragment[]::new))
                        .join()
                        .stream()
                        .allMatch(Cleared.class::isInstance);
                assertThat(lender.answer(path))
                        .as("trial %d", trial)
                        .isNotEqualTo(Refusal.MALFORMED)
                        .matches(answer -> answer instanceof Cells == stepsCleared);
                cleared += stepsCleared ? 1 : 0;
            }
        }
        assertThat(cleared).isBetween(trials / 4, 3 * trials / 4);
    }

    @Test
    void theCurvatureComesFromTheTableThatOtherJobsBuilt() {
        try (Lender lender = lender(
                3000, 20, (row, col) -> col == 19 ? (row < 3 ? 1 : 0) : 40 * (col % 2) + random.nextGaussian())) {
            RowExpr loans = lender.read(LOANS);
            for (RowExpr base : List.of(loans, zip(loans, BinaryOp.MIN, 41))) {
                assertThat(((Cleared) lender.ask(new Fragment.Moments(EVERYONE, base, base, RowExpr.ONE))).withholds())
                        .isTrue();
                double passes = lender.evaluator().gauges().passes();
                assertRight(
                        lender,
                        new Fragment.Curvature(
                                EVERYONE, standardized(base.select(Splitter.range(4, 16))), RowExpr.ONE));
                assertThat(lender.evaluator().gauges().passes()).isEqualTo(passes);
            }
        }
    }

    @Test
    void theCurvatureOfAFewRowsIsRefused() {
        try (Lender lender =
                lender(1000, 4, (row, col) -> col == 0 ? row : col == 1 && row == 7 ? 1e4 : random.nextGaussian())) {
            RowExpr loans = lender.read(LOANS);
            RowExpr few = zip(loans.select(0), BinaryOp.LESS, 30);
            RowExpr tame = loans.select(2, 3);
            assertThat(lender.answer(new Fragment.Curvature(EVERYONE, loans.select(1, 2), RowExpr.ONE)))
                    .isEqualTo(Refusal.DOMINATED_CELL);
            assertThat(lender.answer(new Fragment.Curvature(where(few), tame, RowExpr.ONE)))
                    .isEqualTo(Refusal.NARROW_FILTER);
            assertThat(lender.answer(new Fragment.Curvature(EVERYONE, tame, few)))
                    .isEqualTo(Refusal.NARROW_FILTER);
            assertThat(lender.answer(new Fragment.Curvature(EVERYONE, tame, loans.select(2))))
                    .isEqualTo(Refusal.OUTSIDE_TERMS);
        }
    }
}
