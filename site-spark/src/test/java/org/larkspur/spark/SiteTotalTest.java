package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.spark.Loans.ALL;
import static org.larkspur.spark.Loans.before;
import static org.larkspur.spark.Loans.column;
import static org.larkspur.spark.Loans.ordinary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.WorkerGauges;
import org.larkspur.site.store.RowHistory;
import org.larkspur.site.store.Table;
import org.larkspur.site.survey.Grid;
import org.larkspur.site.survey.GroupSurvey;
import org.larkspur.site.survey.PairSurvey;
import org.larkspur.site.survey.RowTest;
import org.larkspur.site.survey.ValueSample;

/** The gate judges the site's total: whatever the shards, it says what it says without workers. Eight leave two empty. */
@ParameterizedClass
@ValueSource(ints = {1, 3, 8})
class SiteTotalTest {
    @Parameter
    private int workers;

    private InProcessSite site;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        site = new InProcessSite(root, workers);
    }

    @AfterEach
    void nothingWasLeftToTheGateway() {
        WorkerGauges workerGauges = site.sharded.workerGauges();
        site.shutDown();
        assertThat(workerGauges.passesAtWorkers()).isPositive();
        assertThat(workerGauges.passesInGateway()).isZero();
    }

    @Test
    void everyRowCountsOnce() {
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.POSITION))))
                .isEqualTo(new Cells(Matrix.scalar(Loans.ROWS * (Loans.ROWS - 1.0) / 2)));
    }

    @Test
    void thePolicysSurveysFindWhatTheyDoWithoutWorkers() {
        assertThat(surveyedBy(site.sharded)).usingRecursiveComparison().isEqualTo(surveyedBy(site.embedded));
    }

    private List<Object> surveyedBy(Evaluator evaluator) {
        Request request = evaluator.request(
                InProcessSite.attempt("survey"), new AnalystId("ada"), site.store.current(), new Rules(50));
        RowExpr columns = Loans.X.select(Loans.HEAVY_TAIL, Loans.SOME_MISSING, Loans.SIXTY_ONES);
        long end = Loans.ROWS - 100;
        ValueSample sample = new ValueSample.Plan(ALL, columns, end).consumer(request);
        evaluator.passes().submit(request, ALL, sample).join();
        List<Grid> grids = IntStream.range(0, 3)
                .mapToObj(col -> sample.gridOf(col, 50, List.of()))
                .toList();
        RowHistory rewrite = new RowHistory(List.of(0L, 4000L), true, List.of(7L, 2000L));
        GroupSurvey.Strata strata =
                new GroupSurvey.Strata(column(Loans.EVEN), 2, new long[] {0, 4000}, List.of(rewrite), end);
        GroupSurvey groups =
                new GroupSurvey.Plan(ALL, columns, grids, List.of(column(Loans.MOSTLY_ODD)), strata).consumer(request);
        List<List<RowTest>> sets = List.of(
                List.of(),
                List.of(RowTest.known(columns.select(1)).opposite()),
                List.of(RowTest.nonZero(columns.select(2)), RowTest.halving(columns.select(0), 0, 1)));
        PairSurvey pairs = new PairSurvey.Plan(ALL, sets, 2, strata, -1).consumer(request);
        evaluator.passes().submit(request, ALL, groups).join();
        evaluator.passes().submit(request, ALL, pairs).join();
        assertThat(pairs.findings().values().stream().mapToLong(part -> part[0]).sum())
                .isEqualTo(end);
        return List.of(groups.histogramOf(0), groups.histogramOf(1), pairs.findings());
    }

    @Test
    void gradientsOnImputedColumnsAgree() {
        RowExpr columns = RowExpr.concat(
                List.of(ordinary(), column(Loans.SOME_MISSING), ordinary().map(UnaryOp.ABS)));
        RowExpr design =
                columns.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, columns).zip(BinaryOp.SUBTRACT, RowExpr.constant(0.1));
        RowExpr chance = design.times(Matrix.filled(design.cols(), 1, 0.1)).map(UnaryOp.SIGMOID);

        assertThat(site.agreed(new Fragment.Cross(ALL, design, chance))).isInstanceOf(Cells.class);
    }

    @Test
    void stackedGradientsAgreeFromOneIterationToTheNext() {
        RowExpr design = RowExpr.concat(List.of(ordinary().zip(BinaryOp.SUBTRACT, RowExpr.constant(0.1)), RowExpr.ONE));
        Cohort cohort = ALL.and(List.of(column(1).zip(BinaryOp.GREATER, RowExpr.constant(-0.5))));
        for (int iteration = 1; iteration <= 3; iteration++) {
            RowExpr chance = design.times(Matrix.filled(design.cols(), 1, 0.1 * iteration))
                    .map(UnaryOp.SIGMOID);
            assertThat(site.agreed(
                            new Fragment.Cross(cohort, design, chance.zip(BinaryOp.SUBTRACT, column(Loans.EVEN)))))
                    .isInstanceOf(Cells.class);
        }
    }

    @Test
    void doubtfulCellsAreCountedExactlyInASecondPass() {
        RowExpr wide = RowExpr.concat(
                List.of(ordinary(), ordinary(), column(Loans.SIXTY_ONES), column(Loans.ONE_SPIKE_A_BLOCK)));
        site.agreed(new Fragment.Cross(ALL, wide, column(Loans.HEAVY_TAIL)));
        assertThat(site.sharded.workerGauges().passesAtWorkers()).isEqualTo(2);
    }

    @Test
    void rowsThatAreTooFewInEachShardAreEnoughTogether() {
        RowExpr sixty = column(Loans.SIXTY_ONES);
        // Two of these dominate a shard, and yet the site's other rows are not negligible beside all six.
        RowExpr lowSpikes = column(Loans.ONE_SPIKE_A_BLOCK).zip(BinaryOp.MIN, RowExpr.constant(1e5));
        RowExpr sixtySpikes =
                sixty.zip(BinaryOp.MULTIPLY, RowExpr.constant(1e9)).zip(BinaryOp.ADD, column(1));
        Stream.of(
                        new Fragment.Sums(ALL, sixty),
                        new Fragment.Sums(ALL, lowSpikes),
                        new Fragment.Sums(ALL, sixtySpikes),
                        new Fragment.Sums(ALL, column(Loans.SOME_MISSING)),
                        new Fragment.Sums(ALL.and(List.of(sixty)), column(1)),
                        new Fragment.Sums(ALL.and(List.of(sixty)), column(2)),
                        new Fragment.Sums(ALL.and(List.of(before(2 * Table.BLOCK_ROWS + 10))), column(1)),
                        new Fragment.Sums(
                                ALL,
                                sixty.zip(BinaryOp.GREATER, RowExpr.constant(0)).choose(column(1), column(2))),
                        new Fragment.Extremes(ALL, sixty, true))
                .forEach(fragment -> assertThat(site.agreed(fragment)).isInstanceOf(Cells.class));
    }

    @Test
    void whatTheSiteMayNotReleaseIsRefused() {
        RowExpr thirty = column(Loans.THIRTY_ONES).zip(BinaryOp.GREATER, RowExpr.constant(0));
        RowExpr hidden = thirty.choose(column(1), column(2));
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.THIRTY_ONES))))
                .isInstanceOf(Refusal.class);
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.TWO_SPIKES))))
                .isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.ONE_SPIKE_A_BLOCK))))
                .isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.THIRTY_TWOS_AMONG_ONES))))
                .isEqualTo(Refusal.NEARLY_CONSTANT);
        assertThat(site.agreed(new Fragment.Extremes(ALL, column(Loans.THIRTY_ONES), true)))
                .isEqualTo(Refusal.RARE_EXTREME);
        Stream.of(
                        new Fragment.Sums(ALL.and(List.of(thirty)), column(1)),
                        new Fragment.Sums(ALL.and(List.of(thirty)), column(2)),
                        new Fragment.Sums(ALL.and(List.of(before(Loans.ROWS - 10))), column(1)),
                        new Fragment.Sums(
                                ALL.and(List.of(hidden.zip(BinaryOp.GREATER, RowExpr.constant(0)))), column(3)),
                        new Fragment.Sums(ALL, hidden),
                        new Fragment.Moments(ALL, ordinary(), hidden, RowExpr.ONE))
                .forEach(fragment -> assertThat(site.agreed(fragment)).isEqualTo(Refusal.NARROW_FILTER));
    }

    @Test
    void aCheckOfRangesFindsOneTiedRowInAnyShard() {
        for (int row : new int[] {100, Loans.ROWS - 100}) {
            assertThat(site.agreed(countBefore(row))).isEqualTo(Refusal.ROUNDING_DECIDES);
            assertThat(site.agreed(countBefore(row - 0.5))).isEqualTo(new Cells(Matrix.scalar(row)));
        }
    }

    @Test
    void soDoesOneOfAWideClamp() {
        for (double bound : new double[] {100, Loans.ROWS - 100, 100.5}) {
            RangeCheck narrow = countBefore(bound);
            RowExpr wide = column(Loans.POSITION)
                    .input(0)
                    .select(IntStream.range(0, 8).map(_ -> Loans.POSITION).toArray());
            Fragment sum = new Fragment.Sums(ALL, wide.zip(BinaryOp.MIN, RowExpr.constant(bound)));

            assertThat(site.agreed(
                            new RangeCheck(sum, narrow.scope(), narrow.steps(), narrow.roots(), narrow.allowance())))
                    .isInstanceOf(bound % 1 == 0 ? Refusal.class : Cells.class);
        }
    }

    private static RangeCheck countBefore(double rounded) {
        List<RangeCheck.Step> steps = List.of(
                new RangeCheck.Step(List.of(), RangeCheck.Step.EXACT),
                new RangeCheck.Step(List.of(0), RangeCheck.Step.EXACT),
                new RangeCheck.Step(List.of(), Matrix.column(rounded - 1e-9, rounded + 1e-9)),
                new RangeCheck.Step(List.of(1, 2), RangeCheck.Step.EXACT));
        Fragment count = new Fragment.Sums(ALL, column(Loans.POSITION).zip(BinaryOp.LESS, RowExpr.constant(rounded)));
        return new RangeCheck(count, RangeCheck.Scope.KINK, steps, List.of(3), Matrix.scalar(0));
    }

    @Test
    void aTableOfMomentsWithholdsTheSameCells() {
        RowExpr x = RowExpr.concat(List.of(
                ordinary(),
                Loans.X.select(
                        Loans.FAR_FROM_ZERO,
                        Loans.THIRTY_ONES,
                        Loans.TWO_SPIKES,
                        2,
                        Loans.EVEN,
                        3,
                        Loans.MOSTLY_ODD,
                        4,
                        Loans.SIXTY_ONES)));
        MomentTable table = (MomentTable) site.agreed(new Fragment.Moments(ALL, x, x, RowExpr.ONE));
        assertThat(Arrays.stream(table.cells().values()).filter(Double::isNaN).count())
                .isBetween(1L, table.cells().values().length / 2L);
        RowExpr rarePair = Loans.X.select(1, Loans.EVEN);
        table = (MomentTable)
                site.agreed(new Fragment.Moments(ALL, rarePair, Loans.X.select(2, Loans.MOSTLY_ODD), RowExpr.ONE));
        assertThat(table.cells().get(1, 1)).isNaN();
        assertThat(table.cells().get(0, 0)).isFinite();
    }

    @Test
    void aWeightedTableOfACohortInTheLastShardIsSummedAboutOnePivot() {
        RowExpr x = Loans.X.select(1, 2, Loans.FAR_FROM_ZERO);
        Cohort late = ALL.and(List.of(before(Loans.ROWS - 1500).map(UnaryOp.NOT)));
        assertThat(site.agreed(new Fragment.Moments(late, x, x, column(3).map(UnaryOp.SIGMOID))))
                .isInstanceOf(MomentTable.class);
    }

    @Test
    void productsWithAKeptTableTakeNoFurtherPass() {
        Function<Double, Fragment> product = cell -> new Fragment.KeptGramProduct(
                ALL,
                ordinary(),
                ordinary(),
                RowExpr.ONE,
                Matrix.filled(ordinary().cols(), 1, cell));
        assertThat(site.agreed(product.apply(1.0))).isInstanceOf(Cells.class);
        long passes = site.sharded.workerGauges().passesAtWorkers();
        assertThat(site.agreed(product.apply(2.0))).isInstanceOf(Cells.class);
        assertThat(site.sharded.workerGauges().passesAtWorkers()).isEqualTo(passes);
    }

    @Test
    void aPathIsSummedAndJudgedOverAllTheShards() {
        Function<Integer, Fragment> path = last -> {
            List<RowExpr> parts = new ArrayList<>(Collections.nCopies(7, ordinary()));
            parts.add(column(last));
            RowExpr doubtful = column(Loans.SIXTY_ONES).zip(BinaryOp.MULTIPLY, column(2));
            RowExpr design = RowExpr.concat(
                    List.of(RowExpr.concat(parts).zip(BinaryOp.SUBTRACT, RowExpr.constant(0.1)), doubtful));
            Matrix mixing = Matrix.row(
                    IntStream.range(0, 100).mapToDouble(point -> 0.01 * point).toArray());
            return new Fragment.LogisticPath(
                    ALL,
                    design,
                    column(Loans.EVEN),
                    RowExpr.ONE,
                    RowExpr.constant(0),
                    new PathPoints(Matrix.filled(design.cols(), 1, 0.02), Optional.of(mixing)),
                    new PathTerms(true, true, 16, 0x1p-46, 0.9));
        };

        assertThat(site.agreed(path.apply(Loans.SIXTY_ONES))).isInstanceOf(Cells.class);
        assertThat(site.sharded.workerGauges().passesAtWorkers()).isEqualTo(2);
        assertThat(site.agreed(path.apply(Loans.THIRTY_ONES))).isEqualTo(Refusal.NEARLY_CONSTANT);
        assertThat(site.agreed(path.apply(Loans.TWO_SPIKES))).isEqualTo(Refusal.OUTSIDE_TERMS);
        assertThat(site.agreed(new Fragment.Curvature(ALL, ordinary(), RowExpr.ONE)))
                .isInstanceOf(Cells.class);
    }

    @Test
    void aRecipeOfThousandsOfStepsTravels() {
        RowExpr deep = column(1);
        for (int step = 0; step < 3000; step++) {
            deep = deep.map(UnaryOp.SIGMOID).zip(BinaryOp.ADD, column(2));
        }
        assertThat(site.agreed(new Fragment.Sums(ALL, deep))).isInstanceOf(Cells.class);
    }

    @Test
    void gapsOfManyFilledColumnsAreFilledAtTheWorkersToo() {
        RowExpr stored = RowExpr.concat(
                List.of(ordinary(), column(Loans.SOME_MISSING), ordinary().map(UnaryOp.ABS)));
        RowExpr filled = stored.map(UnaryOp.IS_NAN).choose(RowExpr.constant(workers + 0.25), stored);

        Cells sums = (Cells) site.agreed(new Fragment.Sums(ALL, filled));

        assertThat(DoubleStream.of(sums.values().values())).allMatch(Double::isFinite);
    }
}
