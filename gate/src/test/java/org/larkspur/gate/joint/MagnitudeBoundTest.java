package org.larkspur.gate.joint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Rules;

class MagnitudeBoundTest {
    private static final Rules RULES = new Rules(50);

    private final SplittableRandom random = new SplittableRandom(5);

    /** A certificate knows nothing of the order of the rows, so it must hold in the orders that are worst. */
    @Test
    void whatIsCertifiedMeetsTheRulesInEveryOrder() {
        int certified = 0;
        for (int round = 0; round < 3000; round++) {
            int rows = 50 + random.nextInt(600);
            double[] one = anyColumn(rows);
            double[] other = anyColumn(rows);
            if (certifies(one, other)) {
                certified++;
                for (int peaksTogether = 0; peaksTogether <= 2; peaksTogether++) {
                    double[] terms = opposed(one, other, peaksTogether);
                    long contributing =
                            Arrays.stream(terms).filter(term -> term != 0).count();
                    assertThat(contributing).isGreaterThanOrEqualTo(50);
                    assertThat(terms[rows - 1] + terms[rows - 2])
                            .isLessThan(0.9 * Arrays.stream(terms).sum());
                }
                assertHasRest(opposed(one, other, RULES.leadingRows()));
            }
        }
        assertThat(certified).isBetween(500, 2500);
    }

    /** The worst rows to share are each column's smallest, but for a few peaks, and as few as the proviso allows. */
    @Test
    void whatIsVouchedForOnAProvisoMeetsRuleFourWhicheverRowsAreShared() {
        int vouched = 0;
        for (int round = 0; round < 2000; round++) {
            int rows = 200 + random.nextInt(1500);
            double[] one = anyColumn(rows, random.nextDouble());
            double[] other = anyColumn(rows, random.nextDouble());
            byte proviso = CellCondition.of(
                    surveyOf(one).fine(), surveyOf(other).outline(RULES, rows).build(), RULES, rows);
            int shared = (int) CellCondition.leastShared(proviso, RULES, rows);
            if (proviso == CellCondition.NONE || shared > Math.min(nonZero(one).length, nonZero(other).length)) {
                continue;
            }
            vouched++;
            assertThat(shared).isGreaterThanOrEqualTo(50);
            for (int peaks = 0; peaks <= 2; peaks++) {
                double[] terms = opposed(worst(one, shared, peaks), worst(other, shared, peaks), peaks);
                assertThat(terms[shared - 1] + terms[shared - 2])
                        .isLessThan(0.9 * Arrays.stream(terms).sum());
            }
            int leading = RULES.leadingRows();
            assertHasRest(opposed(worst(one, shared, leading), worst(other, shared, leading), leading));
        }
        assertThat(vouched).isGreaterThan(200);
    }

    @Test
    void aRareCategoryIsCertifiedAgainstADenseColumn() {
        assertThat(certifies(indicator(21_000, 560), column(21_000, _ -> random.nextGaussian())))
                .isTrue();
    }

    @Test
    void aColumnOfDustAndTwentyRowsIsNotCertified() {
        double[] dense = column(1000, row -> 1 + row / 1000.0);
        assertThat(certifies(dense, column(1000, row -> row < 20 ? 1 : 1e-9 * row)))
                .isFalse();
    }

    @Test
    void twoIndicatorsAreCertifiedOnlyIfTheyMustShareFiftyRows() {
        assertThat(certifies(indicator(1000, 600), indicator(1000, 450))).isTrue();
        assertThat(certifies(indicator(1000, 600), indicator(1000, 449))).isFalse();
    }

    @Test
    void anOutlineCountsNoFewRowsAndHidesTheScale() {
        for (int round = 0; round < 500; round++) {
            int rows = 50 + random.nextInt(600);
            double[] column = anyColumn(rows);
            long[] counts = surveyOf(column).coarse().blurred(RULES, rows).rows();
            for (int step = 0; step < counts.length; step++) {
                long more = counts[step] - (step == 0 ? 0 : counts[step - 1]);
                assertThat(more == 0 || more >= 50).isTrue();
                assertThat(RULES.few(rows - counts[step])).isFalse();
            }
            double[] scaled = Arrays.stream(column).map(value -> value * 1024).toArray();
            assertThat(surveyOf(scaled).coarse().blurred(RULES, rows).rows()).isEqualTo(counts);
        }
    }

    @Test
    void aColumnThatFailsByItselfIsRefused() {
        assertThat(surveyOf(indicator(500, 49)).refusal(RULES)).contains(Refusal.FEW_ROWS_IN_CELL);
        assertThat(surveyOf(indicator(500, 499)).refusal(RULES)).contains(Refusal.NEARLY_CONSTANT);
        assertThat(surveyOf(column(500, row -> row == 3 ? 100 : random.nextGaussian()))
                        .refusal(RULES))
                .contains(Refusal.DOMINATED_CELL);
        assertThat(surveyOf(column(500, row -> row == 3 ? Double.NaN : row)).refusal(RULES))
                .contains(Refusal.OUT_OF_RANGE);
        assertThat(surveyOf(column(500, row -> 1e200 * row)).refusal(RULES)).contains(Refusal.OUT_OF_RANGE);
        assertThat(surveyOf(indicator(500, 0)).refusal(RULES)).isEmpty();
    }

    private static void assertHasRest(double[] ascending) {
        int others = ascending.length - RULES.leadingRows();
        double leading = Arrays.stream(ascending).skip(others).sum();
        double rest = Arrays.stream(ascending).limit(others).sum();
        assertThat(RULES.concentrated(leading, rest, nonZero(ascending).length)).isFalse();
    }

    private static boolean certifies(double[] outlined, double[] own) {
        return surveyOf(outlined)
                .coarse()
                .blurred(RULES, own.length)
                .certifies(surveyOf(own).fine(), RULES, own.length);
    }

    /** The magnitudes of the terms, ascending, when a few peaks meet and elsewhere large values meet small ones. */
    private static double[] opposed(double[] one, double[] other, int peaksTogether) {
        double[] a = Arrays.stream(one).map(Math::abs).sorted().toArray();
        double[] b = Arrays.stream(other).map(Math::abs).sorted().toArray();
        int rest = a.length - peaksTogether;
        return IntStream.range(0, a.length)
                .mapToDouble(row -> a[row] * b[row < rest ? rest - 1 - row : row])
                .sorted()
                .toArray();
    }

    private static double[] worst(double[] column, int rows, int peaks) {
        double[] ascending = nonZero(column);
        return IntStream.range(0, rows)
                .mapToDouble(row -> ascending[row < rows - peaks ? row : ascending.length - rows + row])
                .toArray();
    }

    private static double[] nonZero(double[] column) {
        return Arrays.stream(column)
                .filter(value -> value != 0)
                .map(Math::abs)
                .sorted()
                .toArray();
    }

    private double[] anyColumn(int rows) {
        return anyColumn(rows, random.nextBoolean() ? 1 : random.nextDouble());
    }

    private double[] anyColumn(int rows, double density) {
        double tail = 2 * random.nextDouble() * random.nextInt(2);
        double scale = random.nextBoolean() ? 1 : Math.exp(10 * random.nextGaussian());
        return column(
                rows,
                _ -> random.nextDouble() < density
                        ? scale * Math.exp(tail * random.nextGaussian()) * (random.nextBoolean() ? 1 : -1)
                        : 0);
    }

    private static double[] indicator(int rows, int ones) {
        return column(rows, row -> row < ones ? 1 : 0);
    }

    private static double[] column(int rows, IntToDoubleFunction value) {
        return IntStream.range(0, rows).mapToDouble(value).toArray();
    }

    private static ColumnSurvey surveyOf(double[] column) {
        ColumnSurvey survey = new ColumnSurvey(RULES);
        Arrays.stream(column).forEach(survey::glance);
        Arrays.stream(column).forEach(survey::measure);
        return survey;
    }
}
