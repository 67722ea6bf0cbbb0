package org.larkspur.kernels.gram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GramKernelTest {
    private final SplittableRandom random = new SplittableRandom(7);

    @ParameterizedTest
    @CsvSource({"1,1,true,1", "5,5,true,0", "24,24,true,128", "101,101,true,77", "101,2,false,128", "3,58,false,9"})
    void agreesWithItsScalarTwinAndWithTheDefinition(int leftCols, int rightCols, boolean symmetric, int rows) {
        GramShape shape = new GramShape(leftCols, rightCols, symmetric);
        Panel left = randomPanel(leftCols, rows);
        Panel right = symmetric ? left : randomPanel(rightCols, rows);
        double[] vector = new double[shape.length()];
        double[] scalar = new double[shape.length()];

        GramKernel.add(shape, left, right, vector);
        GramKernel.addPlainly(shape, left, right, scalar);

        assertThat(vector).isEqualTo(scalar);
        double[] table = shape.unpack(vector);
        for (int i = 0; i < leftCols; i++) {
            for (int j = 0; j < rightCols; j++) {
                double sum = 0;
                for (int row = 0; row < rows; row++) {
                    sum += left.get(row, i) * right.get(row, j);
                }
                assertThat(table[i * rightCols + j]).isCloseTo(sum, within(1e-12));
            }
        }
    }

    /** Each later panel adds 0.39 of a last place, which a plain sum drops. */
    @Test
    void smallPanelsAfterALargeOneAreNotRoundedAway() {
        GramSum sum = new GramSum(new GramShape(1, 1, true));
        GramSum.Share share = sum.newShare();
        for (int i = 0; i <= 60; i++) {
            Panel panel = new Panel(1);
            double[] row = new double[Panel.widthFor(1)];
            row[0] = i == 0 ? 1 : 0x1.4p-27;
            panel.add(row, new double[row.length], 1);
            share.add(panel, panel);
        }
        share.handIn();

        assertThat(sum.table()[0]).isCloseTo(1 + 60 * 0x1.4p-27 * 0x1.4p-27, within(2 * Math.ulp(1.0)));
    }

    @Test
    void equalTermsAreAFewLastPlacesOffAtMost() {
        for (int cents = 1; cents < 2000; cents++) {
            Panel panel = new Panel(1);
            double[] row = new double[Panel.widthFor(1)];
            row[0] = cents / 100.0;
            while (!panel.isFull()) {
                panel.add(row, new double[row.length], 1);
            }
            GramShape shape = new GramShape(1, 1, true);
            double[] sums = new double[shape.length()];

            GramKernel.add(shape, panel, panel, sums);

            double exact = Panel.ROWS * (row[0] * row[0]);
            assertThat(sums[0]).isCloseTo(exact, within(10 * Math.ulp(exact)));
        }
    }

    @Test
    void theErrorDoesNotGrowWithTheRows() {
        Panel panel = randomPanel(1, Panel.ROWS);
        BigDecimal once = BigDecimal.ZERO;
        for (int row = 0; row < Panel.ROWS; row++) {
            once = once.add(new BigDecimal(panel.get(row, 0)).pow(2));
        }
        int panels = 1_000_000;
        GramSum sum = new GramSum(new GramShape(1, 1, true));
        GramSum.Share share = sum.newShare();
        for (int i = 0; i < panels; i++) {
            share.add(panel, panel);
        }
        share.handIn();

        double exact = once.multiply(BigDecimal.valueOf(panels)).doubleValue();
        assertThat(sum.table()[0]).isCloseTo(exact, within(4e-15 * exact));
    }

    @Test
    void aStripTalliesAsItsScalarTwinDoes() {
        Panel panel = new Panel(40);
        double[] row = new double[Panel.widthFor(40)];
        for (int i = 0; i < Panel.ROWS; i++) {
            Arrays.setAll(row, col -> col % 3 == 0 ? random.nextGaussian() : random.nextInt(col % 4 + 1));
            panel.add(row, new double[row.length], 1);
        }
        int[] rows = IntStream.range(0, Panel.ROWS).filter(i -> i % 5 != 0).toArray();
        double[] factors = random.ints(rows.length, -1, 3).asDoubleStream().toArray();
        double[] pivots = random.ints(row.length, 0, 2).asDoubleStream().toArray();
        for (int first = 0; first < 40; first += Panel.LANES) {
            StripTally strip = new StripTally(lane -> lane / 4.0);
            strip.add(panel, first, pivots, rows, factors, rows.length);
            strip.add(panel, first, pivots, rows, factors, 10);
            for (int lane = 0; lane < Panel.LANES; lane++) {
                TermTally twin = new TermTally(lane / 4.0);
                for (int k = 0; k < rows.length + 10; k++) {
                    double cell = panel.get(rows[k % rows.length], first + lane);
                    twin.add(factors[k % rows.length] * (cell - pivots[first + lane]));
                }
                assertThat(strip.tally(lane)).isEqualTo(twin.tally());
            }
        }
    }

    @Test
    void aProfileDescribesEachColumn() {
        ColumnProfile one = new ColumnProfile(2);
        ColumnProfile other = new ColumnProfile(2);
        double[] pivots = Arrays.copyOf(new double[] {1, 0}, Panel.widthFor(2));
        one.add(Arrays.copyOf(new double[] {3, Double.NaN}, pivots.length), pivots, 2);
        one.add(Arrays.copyOf(new double[] {0, 1}, pivots.length), pivots, 1);
        other.add(Arrays.copyOf(new double[] {-1, 1}, pivots.length), pivots, 0.5);
        one.merge(other);

        assertThat(new double[] {one.low(0), one.high(0), one.nonZero(0), one.squares(0), one.reach(0, 2)})
                .containsExactly(-1, 3, 2, 11, 3);
        assertThat(one.squares(1)).isNaN();
    }

    private Panel randomPanel(int cols, int rows) {
        Panel panel = new Panel(cols);
        double[] row = new double[Panel.widthFor(cols)];
        for (int i = 0; i < rows; i++) {
            Arrays.setAll(row, col -> col < cols ? random.nextGaussian() : 0);
            panel.add(row, new double[row.length], 1);
        }
        return panel;
    }
}
