package org.larkspur.algebra.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.groups.ColumnGroups.Gaps;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainGroups;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

class GroupListTest {
    private static final double NONE = Double.NaN;

    @ParameterizedTest
    @CsvSource({"-Infinity, Infinity, 0", "0, 100, 50", "50, 100, 70", "70, 80, 75", "36, 60, 50", "-0.2, -0.1, -0.15"})
    void theRoundestNumberDividesARange(double low, double high, double expected) {
        assertThat(RoundNumbers.between(low, high)).isEqualTo(expected);
    }

    @Test
    void aLenderCostsNoEdgeWhereItHasNoRows() {
        ColumnGroups wide = site(GroupPiece.value(0, -7), span(1, 200, 500), span(2, 500, 700), span(3, 700, 1000));

        assertThat(edgesOf(wide, site(span(0, 500, 1000)))).containsExactly(0, 500);
        assertThat(edgesOf(wide, site(span(0, 2000, 5000)))).containsExactly(0, 500, 700, 2000);
    }

    @Test
    void aFewGapsBringAllGapsIntoTheirBinAndJoinWhatLiesBetweenTwoSuchBins() {
        ColumnGroups many = site(span(0, 0, 1), span(1, 1, 2), span(2, 2, 3), span(3, 3, 4), GroupPiece.gaps(4));
        ColumnGroups low = site(span(0, 0, 1), GroupPiece.gaps(0));

        assertThat(common(0, many, low).pieces().getLast()).isEqualTo(GroupPiece.gaps(0));
        assertThat(edgesOf(many, low)).containsExactly(1, 2, 3);
        assertThat(edgesOf(many, low, site(span(0, 2, 3), GroupPiece.gaps(0)))).containsExactly(3);
    }

    @Test
    void levelsJoinThroughEachLendersPoolAndNeedNotBeNeighbours() {
        ColumnGroups first = site(GroupPiece.value(0, 1), GroupPiece.value(1, 2), GroupPiece.value(0, 3));
        ColumnGroups second = site(GroupPiece.value(0, 2), GroupPiece.value(1, 3), GroupPiece.value(1, 4));

        assertThat(common(4, first, second).pieces()).map(GroupPiece::group).containsExactly(0, 1, 0, 0);
    }

    @Test
    void aHeapStaysTheModeBesideALenderThatPartsItFromItsNeighbours() {
        ColumnGroups fine = site(GroupPiece.value(0, 0.98), GroupPiece.value(1, 1));

        assertThat(common(0, fine, site(new GroupPiece(0, 0.95, 1, 1))).pieces())
                .containsExactly(new GroupPiece(0, 0.95, 1, 1));
        assertThat(common(0, fine, site(span(0, 0.95, 1))).pieces()).containsExactly(span(0, 0.95, 1));
    }

    @Test
    void minusInfinityLiesInAPieceThatHasNoLowerEnd() {
        double lowest = Double.NEGATIVE_INFINITY;

        assertThat(edgesOf(site(GroupPiece.value(0, lowest), span(1, 0, 5)), site(span(0, lowest, 5))))
                .isEmpty();
    }

    @Test
    void valuesThatDifferOnlyByRoundingShareABin() {
        assertThat(edgesOf(site(
                        GroupPiece.value(0, 0.6), GroupPiece.value(1, Math.nextUp(0.6)), GroupPiece.value(2, 0.7))))
                .containsExactly(0.65);
    }

    @Test
    void aFillHoldsOnlyIfTheLendersThatNeedOneAgree() {
        ColumnGroups any = new ColumnGroups(List.of(), Gaps.MANY, NONE, true);
        ColumnGroups fifty = new ColumnGroups(List.of(), Gaps.FEW, 50, true);

        assertThat(common(0, any, fifty, fifty)).isEqualTo(fifty);
        assertThat(common(0, fifty, new ColumnGroups(List.of(), Gaps.FEW, 70, false)))
                .isEqualTo(new ColumnGroups(List.of(), Gaps.FEW, NONE, false));
    }

    @Test
    void lendersWithRangesOfTheirOwnStillFitOneList() {
        ColumnGroups[] sites = IntStream.range(0, 5)
                .mapToObj(site -> site(IntStream.range(0, 200)
                        .mapToObj(at -> GroupPiece.value(at, 200 * site + at))
                        .toArray(GroupPiece[]::new)))
                .toArray(ColumnGroups[]::new);

        assertThat(edgesOf(sites)).hasSize(249);
    }

    @Test
    void cellsOfAnotherShapeAreNoList() {
        assertThatThrownBy(() -> GroupList.of(asked(0), Matrix.row(1, 2))).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void inDrawnBooksEachCommonBinHasNoneOfALendersRowsOrEnough() {
        Random random = new Random(60);
        int edgesSeen = 0;
        for (int book = 0; book < 30; book++) {
            List<double[]> lenders = IntStream.of(20_000, 5000, 1000)
                    .mapToObj(rows -> drawn(random, rows))
                    .toList();
            double[] edges = edgesOf(lenders.stream()
                    .map(values -> PlainGroups.of(values, Matrix.filled(values.length, 1, 1), false, 50))
                    .toArray(ColumnGroups[]::new));
            edgesSeen += edges.length;
            for (double[] values : lenders) {
                Map<Long, Long> rows = Arrays.stream(values)
                        .mapToObj(x ->
                                Arrays.stream(edges).filter(edge -> edge < x).count())
                        .collect(Collectors.groupingBy(bin -> bin, Collectors.counting()));
                assertThat(rows.values()).allMatch(count -> count >= 50);
            }
        }
        assertThat(edgesSeen).isGreaterThan(30 * 8);
    }

    private static double[] drawn(Random random, int rows) {
        double centre = random.nextDouble(3);
        double coded = random.nextDouble(0.1);
        return DoubleStream.generate(() ->
                        random.nextDouble() < coded ? -9 : Math.rint(100 * Math.exp(random.nextGaussian(centre, 1))))
                .limit(rows)
                .toArray();
    }

    private static GroupPiece span(int group, double low, double high) {
        return new GroupPiece(group, low, high, NONE);
    }

    private static ColumnGroups site(GroupPiece... pieces) {
        return new ColumnGroups(List.of(pieces), Gaps.NONE, NONE, true);
    }

    private static Fragment.Groups asked(int levels) {
        DatasetName loans = new DatasetName("loans");
        return new Fragment.Groups(
                Cohort.allOf(loans), RowExpr.source(loans, 1), RowExpr.ONE, Fragment.Groups.Use.COUNTS, levels);
    }

    private static ColumnGroups common(int levels, ColumnGroups... sites) {
        Fragment.Groups asked = asked(levels);
        List<GroupList> sent = Arrays.stream(sites)
                .map(site -> GroupList.of(
                        asked, new GroupList(List.of(site)).toCells(asked).values()))
                .toList();
        return GroupList.common(asked, sent).byColumn().getFirst();
    }

    private static double[] edgesOf(ColumnGroups... sites) {
        Matrix lines =
                new GroupList(List.of(common(0, sites))).toCells(asked(0)).values();
        return IntStream.range(1, lines.rows())
                .filter(line -> lines.get(line, 0) > 0)
                .mapToDouble(line -> lines.get(line, 4))
                .filter(Double::isFinite)
                .toArray();
    }
}
