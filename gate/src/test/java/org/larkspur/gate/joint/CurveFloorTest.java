package org.larkspur.gate.joint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.kernels.dense.Cellwise;

/** The certificate of a joined sum, against the terms themselves. */
class CurveFloorTest {
    private static final Rules RULES = new Rules(50);
    private static final DatasetName DATA = new DatasetName("data");
    private static final RowExpr ALL = RowExpr.source(DATA, 6);

    /** The columns of a book: the lender's summed column and score, the partner's, the label and the cohort. */
    private static final int X = 0;

    private static final int A = 1;
    private static final int Z = 2;
    private static final int B = 3;
    private static final int LABEL = 4;
    private static final int INSIDE = 5;

    private final Random random = new Random(11);

    @Test
    void noUnlawfulCellIsCertified() {
        int certified = 0;
        int unlawful = 0;
        for (int trial = 0; trial < 600; trial++) {
            Matrix book = book(
                    200 + random.nextInt(2500),
                    Math.pow(10, random.nextDouble(-1, 1.7)),
                    Math.pow(10, random.nextDouble(-1, 1.2)),
                    random.nextBoolean() ? 1 : random.nextDouble(),
                    random.nextBoolean() ? 1 : Math.pow(10, random.nextDouble(-2, 0)),
                    random.nextInt(3));
            for (int column : new int[] {X, Z}) {
                boolean passes = certifies(book, column);
                assertThat(!passes || isLawful(book, column))
                        .as("trial %d", trial)
                        .isTrue();
                certified += passes ? 1 : 0;
                unlawful += isLawful(book, column) ? 0 : 1;
            }
        }
        assertThat(certified).isGreaterThan(100);
        assertThat(unlawful).isGreaterThan(100);
    }

    @Test
    void anOrdinaryScorecardIsCertifiedEvenAtASmallLenderOrInACohort() {
        for (Matrix book : List.of(
                book(1500, 0.7, 0.7, 1, 1, 0), book(8000, 0.7, 0.7, 0.3, 1, 0), book(20_000, 0.7, 0.7, 0.02, 1, 0))) {
            assertThat(certifies(book, X)).isTrue();
            assertThat(certifies(book, Z)).isTrue();
        }
    }

    @Test
    void thePeerIsShownNeitherAllRowsNorTheChangeOfAFew() {
        List<Long> shown = IntStream.rangeClosed(0, 1000)
                .mapToObj(high -> {
                    CurveFloor floor = new CurveFloor();
                    IntStream.range(0, 1000).forEach(row -> floor.add(row < high ? 1 : 0));
                    long count = floor.shown(RULES, 1000).getFirst();
                    assertThat(count).isLessThanOrEqualTo(high);
                    return count;
                })
                .distinct()
                .toList();

        assertThat(shown).startsWith(0L, 50L).endsWith(950L).hasSizeLessThan(20);
    }

    /** @param tails 0 for normal columns, and more for heavier ones. The partner's score then also follows its column */
    private Matrix book(int rows, double steepA, double steepB, double cohort, double dense, int tails) {
        double[] cells = new double[6 * rows];
        for (int at = 0; at < cells.length; at += 6) {
            for (int column : new int[] {X, Z}) {
                cells[at + column] = random.nextDouble() < dense
                        ? random.nextGaussian() * Math.exp(tails * random.nextGaussian())
                        : 0;
            }
            cells[at + A] = steepA * random.nextGaussian() - 2.5;
            cells[at + B] = steepB * (tails == 1 ? cells[at + Z] : random.nextGaussian());
            cells[at + LABEL] = random.nextDouble() < sigmoid(cells[at + A] + cells[at + B]) ? 1 : 0;
            cells[at + INSIDE] = random.nextDouble() < cohort ? 1 : 0;
        }
        return new Matrix(rows, 6, cells);
    }

    private static boolean isLawful(Matrix book, int column) {
        double[] terms = IntStream.range(0, book.rows())
                .mapToDouble(row -> {
                    double score = book.get(row, A) + book.get(row, B);
                    double residual = sigmoid(book.get(row, LABEL) == 1 ? -score : score);
                    return -Math.abs(book.get(row, INSIDE) * book.get(row, column) * residual);
                })
                .filter(term -> term != 0)
                .sorted()
                .map(term -> -term)
                .toArray();
        double mass = Arrays.stream(terms).sum();
        double leading = Arrays.stream(terms).limit(RULES.leadingRows()).sum();
        return !RULES.few(terms.length)
                && !new Rules(50).dominated(Arrays.stream(terms).limit(2).sum(), mass)
                && !RULES.concentrated(
                        leading, Arrays.stream(terms).skip(RULES.leadingRows()).sum(), terms.length);
    }

    private static boolean certifies(Matrix book, int column) {
        ScoreSurvey lenders = survey(book, true);
        ScoreSurvey partners = survey(book, false);
        ScoreSurvey own = column == X ? lenders : partners;
        ScoreSurvey peers = column == X ? partners : lenders;
        try {
            return own.doubts(CurveFloor.of(peers.shown(book.rows())), book.rows()).stream()
                    .allMatch(doubt -> overlapOf(doubt, peers, book, column == X) >= doubt.leastRows());
        } catch (Declined _) {
            return false;
        }
    }

    /** As the secret count finds it, but without rounding down. */
    private static double overlapOf(Doubt doubt, ScoreSurvey peers, Matrix book, boolean lenders) {
        double overlap = 0;
        try (ScoreReader own = new ScoreReader(side(lenders), 0, rowsOf(book));
                ScoreReader theirs = new ScoreReader(side(!lenders), 0, rowsOf(book))) {
            for (int row = 0; row < book.rows(); row++) {
                own.next();
                theirs.next();
                overlap += Math.min(1, doubt.own().applyAsDouble(own))
                        * Math.min(1, Math.scalb(peers.floorAt(theirs), doubt.peersSet()));
            }
        }
        return overlap;
    }

    /** The score is the second column. Only the first is certified. */
    private static LogitGradient side(boolean lends) {
        Cohort cohort = new Cohort(DATA, lends ? List.of(ALL.select(INSIDE)) : List.of());
        return new LogitGradient(
                cohort,
                lends ? ALL.select(X, A) : ALL.select(Z, B),
                Matrix.column(0, 1),
                lends ? ALL.select(LABEL) : RowExpr.constant(0));
    }

    private static ScoreSurvey survey(Matrix book, boolean lends) {
        LogitGradient own = side(lends);
        double[] cells = IntStream.range(0, book.rows())
                .mapToDouble(row -> lends ? book.get(row, X) * book.get(row, INSIDE) : book.get(row, Z))
                .toArray();
        ColumnSurvey column = new ColumnSurvey(RULES);
        Arrays.stream(cells).forEach(column::glance);
        Arrays.stream(cells).forEach(column::measure);
        JoinedColumns table = new JoinedColumns(own, RULES, List.of(column.joined(RULES, book.rows())), 1, List.of());
        ScoreSurvey survey = new ScoreSurvey(table, lends);
        try (ScoreReader reader = new ScoreReader(own, 0, rowsOf(book))) {
            IntStream.range(0, book.rows()).forEach(_ -> survey.measureNext(reader));
        }
        return survey;
    }

    private static Function<List<RowExpr>, RowStream> rowsOf(Matrix book) {
        return roots -> new RowStream() {
            private final List<Matrix> values = roots.stream()
                    .map(root ->
                            Cellwise.repeat(PlainEvaluator.rows(root, Map.of(DATA, book)), book.rows(), root.cols()))
                    .toList();

            @Override
            public int advance() {
                return book.rows();
            }

            @Override
            public double[] values(int root) {
                return values.get(root).values();
            }

            @Override
            public Optional<Refusal> refusal() {
                return Optional.empty();
            }

            @Override
            public void close() {}
        };
    }

    private static double sigmoid(double score) {
        return 1 / (1 + Math.exp(-score));
    }
}
