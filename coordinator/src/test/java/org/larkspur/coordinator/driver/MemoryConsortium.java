package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Partial;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.coordinator.sums.NoisyCells;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ranges.CellWidths;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.RangedRecipe;

/** Lenders and a partner in this process. They compute plainly, hold kept values, and withhold rare cells. */
final class MemoryConsortium implements Consortium {
    static final int ROWS = 1200;
    private static final int[] ENDS = {40, 140, 500, ROWS};
    private static final SiteId PARTNER = new SiteId("partner");

    private final Map<DatasetName, Matrix> pooled = new HashMap<>();
    private final Map<SiteId, Map<DatasetName, Matrix>> sites = new TreeMap<>();
    private final List<Holding> holdings = new ArrayList<>();
    private final Map<SiteId, MaskedTerms> optIns = new HashMap<>();

    final Map<SiteId, Map<Lineage, RowExpr>> kept = new HashMap<>();
    final Map<SiteId, List<Fragment>> received = new HashMap<>();
    boolean sharesTables;
    boolean tellsBalances;
    boolean admitsRangeChecks = true;
    SiteRates rates = SiteRates.ASSUMED;
    double noise = 1e-10;
    double shareOfNoiseStated = 1;
    boolean coversByPeak;
    int roundTrips;
    int rangeChecks;
    int joinedSums;
    int mostKept;
    int largestRecipe;
    Predicate<Fragment> refuses = _ -> false;
    Predicate<Work> tooLarge = _ -> false;
    Runnable beforeEachTrip = () -> {};

    MemoryConsortium atLenders(String name, Matrix data) {
        pooled.put(new DatasetName(name), data);
        for (int i = 0; i < ENDS.length; i++) {
            hold(lender(i), name, data, i == 0 ? 0 : ENDS[i - 1], ENDS[i]);
        }
        return this;
    }

    MemoryConsortium atPartner(String name, Matrix data) {
        return at(PARTNER, name, data);
    }

    MemoryConsortium at(SiteId site, String name, Matrix data) {
        pooled.put(new DatasetName(name), data);
        hold(site, name, data, 0, data.rows());
        return this;
    }

    MemoryConsortium optingIn(SiteId... dealers) {
        sites.keySet()
                .forEach(site ->
                        optIns.put(site, new MaskedTerms(Set.of("*"), site.equals(PARTNER), 1, Set.of(dealers))));
        return this;
    }

    void forget() {
        received.clear();
        mostKept = 0;
        largestRecipe = 0;
    }

    /** They are numbered from the smallest. */
    static SiteId lender(int number) {
        return new SiteId("lender-" + number);
    }

    Matrix pooled(DatasetName name) {
        return pooled.get(name);
    }

    private void hold(SiteId site, String name, Matrix data, int from, int to) {
        DatasetName dataset = new DatasetName(name);
        double[] part = Arrays.copyOfRange(data.values(), from * data.cols(), to * data.cols());
        sites.computeIfAbsent(site, _ -> new HashMap<>()).put(dataset, new Matrix(to - from, data.cols(), part));
        List<String> columns =
                IntStream.range(0, data.cols()).mapToObj(col -> "c" + col).toList();
        holdings.add(new Holding(site, dataset, columns, to - from, from, new KeyDigest(0, to - from)));
    }

    @Override
    public Catalog catalog() {
        return new Catalog(holdings, optIns);
    }

    @Override
    public SiteRates rates(SiteId site) {
        return rates;
    }

    @Override
    public boolean shares(Fragment.Moments moments) {
        return sharesTables;
    }

    /** As under a new leader, the sites have freed what they kept. */
    @Override
    public Federation resume(AttemptId attempt, Submission submission, Resumption from) {
        kept.clear();
        return open(attempt, submission, from.datasets());
    }

    @Override
    public Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) {
        roundTrips = 1;
        return new Federation() {
            @Override
            public Catalog catalog() {
                return MemoryConsortium.this.catalog();
            }

            @Override
            public Map<SiteId, DataVersion> versions() {
                return Map.of();
            }

            @Override
            public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) {
                beforeEachTrip.run();
                roundTrips++;
                Map<SiteId, List<Answer>> answers = new HashMap<>();
                work.forEach((site, own) -> answers.put(site, serve(site, own)));
                return answers;
            }

            @Override
            public Traffic traffic() {
                return new Traffic(roundTrips, 0, 0);
            }

            @Override
            public void close() {
                kept.clear();
            }
        };
    }

    private List<Answer> serve(SiteId site, Work work) {
        Map<Lineage, RowExpr> held = kept.computeIfAbsent(site, _ -> new HashMap<>());
        Map<Lineage, RowExpr> before = Map.copyOf(held);
        rangeChecks += work.checks().size();
        received.computeIfAbsent(site, _ -> new ArrayList<>()).addAll(work.fragments());
        boolean refused = tooLarge.test(work);
        List<Answer> answers = work.fragments().stream()
                .map(fragment -> {
                    if (refused) {
                        return Refusal.TOO_LARGE;
                    }
                    List<RangeCheck> checks = work.checks().stream()
                            .filter(check -> check.fragment().equals(fragment) && !refuses.test(fragment))
                            .toList();
                    if (!checks.isEmpty() && !admitsRangeChecks) {
                        return Refusal.NOT_ADMITTED;
                    }
                    return checks.stream().anyMatch(check -> fails(check, sites.get(site)))
                            ? Refusal.ROUNDING_DECIDES
                            : answer(site, fragment, before, held);
                })
                .toList();
        held.keySet().retainAll(work.retained());
        mostKept = Math.max(mostKept, held.size());
        return answers;
    }

    private static boolean fails(RangeCheck check, Map<DatasetName, Matrix> data) {
        RangedRecipe recipe = new RangedRecipe(check);
        List<Matrix> filters = recipe.cohort().filters().stream()
                .map(filter -> PlainEvaluator.rows(filter, data))
                .toList();
        int[] members = IntStream.range(0, data.get(recipe.cohort().base()).rows())
                .filter(row -> filters.stream().allMatch(filter -> filter.get(row, 0) != 0))
                .toArray();
        CellWidths widths = new CellWidths(check);
        RangedMatrix[] roots = recipe.roots(
                members.length,
                leaf -> {
                    Matrix all = PlainEvaluator.rows(leaf, data);
                    return Cellwise.tabulate(members.length, all.cols(), (row, col) -> all.get(members[row], col));
                },
                new RangedRecipe.Computed());
        widths.add(roots, check.fragment().operands().size(), members.length);
        return widths.exceed(check.allowance());
    }

    private Answer answer(SiteId site, Fragment fragment, Map<Lineage, RowExpr> before, Map<Lineage, RowExpr> held) {
        if (!sites.get(site).keySet().containsAll(RowExpr.datasetsOf(fragment.roots()))) {
            return fragment instanceof Fragment.Moments table ? maskedProduct(table, site) : joinedSum(fragment, site);
        }
        if (refuses.test(fragment)) {
            return Refusal.DOMINATED_CELL;
        }
        Map<RowExpr, RowExpr> whole = new IdentityHashMap<>();
        List<RowExpr> recipe = RowExpr.inputsFirst(fragment.operands());
        largestRecipe = Math.max(largestRecipe, recipe.size());
        for (RowExpr node : recipe) {
            if (node.op() instanceof RowOp.Recall && !before.containsKey(node.lineage())) {
                return new Answer.Forgotten();
            }
            whole.put(
                    node,
                    switch (node.op()) {
                        case RowOp.Recall _ -> before.get(node.lineage());
                        case RowOp.Keep _ -> held.computeIfAbsent(node.lineage(), _ -> whole.get(node.input(0)));
                        default ->
                            node.with(node.inputs().stream().map(whole::get).toList());
                    });
        }
        Fragment plain = fragment.with(
                fragment.cohort(), fragment.operands().stream().map(whole::get).toList());
        if (plain instanceof Fragment.LogisticPath path && !PlainEvaluator.meetsTerms(path, sites.get(site))) {
            return Refusal.OUTSIDE_TERMS;
        }
        Partial partial = PlainEvaluator.evaluate(plain, sites.get(site));
        Partial released = partial instanceof MomentTable table
                ? withholdRareCells((Fragment.Moments) plain, table, site)
                : partial;
        return tellsBalances ? withBalances(plain, released, sites.get(site)) : released;
    }

    /** As the gate does, tells the size of each column that adds up to zero. */
    private static Partial withBalances(Fragment fragment, Partial partial, Map<DatasetName, Matrix> data) {
        if (partial instanceof MomentTable table && !((Fragment.Moments) fragment).symmetric()) {
            Fragment.Moments moments = (Fragment.Moments) fragment;
            double ofOnes = Math.pow(data.get(moments.cohort().base()).rows(), 0.25);
            double[] sizes = Stream.of(moments.left(), moments.right())
                    .flatMapToDouble(side -> DoubleStream.concat(
                            Arrays.stream(balances(moments.cohort(), side, data).values())
                                    .map(norm -> norm / ofOnes),
                            DoubleStream.of(ofOnes)))
                    .toArray();
            return new MomentTable(
                    table.leftPivot(), table.rightPivot(), table.cells(), Optional.of(Matrix.row(sizes)));
        }
        if (fragment instanceof Fragment.Cross cross) {
            Matrix sums = ((Cells) partial).values();
            Fragment ofSizes = new Fragment.Cross(
                    cross.cohort(), cross.left().map(UnaryOp.ABS), cross.right().map(UnaryOp.ABS));
            Matrix sizes = ((Cells) PlainEvaluator.evaluate(ofSizes, data)).values();
            double root = Math.sqrt(data.get(cross.cohort().base()).rows());
            return new Cells(
                    sums,
                    Optional.of(Cellwise.tabulate(
                            sums.rows(), sums.cols(), (i, j) -> sums.get(i, j) == 0 ? sizes.get(i, j) / root : 0)));
        }
        return fragment instanceof Fragment.Sums(Cohort cohort, RowExpr input)
                ? new Cells(((Cells) partial).values(), Optional.of(balances(cohort, input, data)))
                : partial;
    }

    private static Matrix balances(Cohort cohort, RowExpr columns, Map<DatasetName, Matrix> data) {
        Matrix sums = ((Cells) PlainEvaluator.evaluate(new Fragment.Sums(cohort, columns), data)).values();
        Matrix squares = ((Cells) PlainEvaluator.evaluate(
                        new Fragment.Sums(cohort, columns.zip(BinaryOp.MULTIPLY, columns)), data))
                .values();
        return Cellwise.tabulate(
                1, sums.cols(), (_, col) -> sums.get(0, col) == 0 ? Math.sqrt(squares.get(0, col)) : 0);
    }

    /** The partner answers for all the rows, and the lenders with zeros. */
    private MomentTable maskedProduct(Fragment.Moments moments, SiteId site) {
        MomentTable table = (MomentTable) PlainEvaluator.evaluate(moments, pooled);
        Matrix zeros = Matrix.filled(moments.resultRows(), moments.resultCols(), 0);
        return site.equals(PARTNER) ? table : new MomentTable(table.leftPivot(), table.rightPivot(), zeros);
    }

    /** Likewise, and with about the noise that the sites add. */
    private Answer joinedSum(Fragment gradient, SiteId site) {
        Matrix sums = ((Cells) PlainEvaluator.evaluate(gradient, pooled)).values();
        if (!site.equals(PARTNER)) {
            return new Cells(Matrix.filled(sums.rows(), sums.cols(), 0));
        }
        Random cover = new Random(++joinedSums);
        double[] peaks = coversByPeak ? peaksOf(gradient) : new double[0];
        int first = LogitHessian.of(gradient).map(LogitHessian::first).orElse(-1);
        Scripts.Cell deviation =
                (row, col) -> coversByPeak ? noise * peaks[row] * (first < 0 ? 1 : peaks[first + col]) : noise;
        return refuses.test(gradient)
                ? Refusal.UNCERTIFIED_SUM
                : new NoisyCells(
                        new Cells(Cellwise.tabulate(
                                sums.rows(),
                                sums.cols(),
                                (row, col) -> sums.get(row, col) + deviation.at(row, col) * cover.nextGaussian())),
                        Cellwise.tabulate(
                                sums.rows(),
                                sums.cols(),
                                (row, col) -> Math.pow(shareOfNoiseStated * deviation.at(row, col), 2)));
    }

    private double[] peaksOf(Fragment sum) {
        Matrix columns = PlainEvaluator.rows(((Fragment.Cross) sum).left(), pooled);
        return IntStream.range(0, columns.cols())
                .mapToDouble(col -> IntStream.range(0, ROWS)
                        .mapToDouble(row -> Math.abs(columns.get(row, col)))
                        .max()
                        .orElseThrow())
                .toArray();
    }

    private MomentTable withholdRareCells(Fragment.Moments moments, MomentTable table, SiteId site) {
        Fragment counting =
                new Fragment.Moments(moments.cohort(), nonZero(moments.left()), nonZero(moments.right()), RowExpr.ONE);
        double[] counts = ((MomentTable) PlainEvaluator.evaluate(counting, sites.get(site)))
                .cells()
                .values();
        double[] cells = table.cells().values().clone();
        Arrays.setAll(cells, i -> counts[i] == 1 ? Double.NaN : cells[i]);
        return new MomentTable(
                table.leftPivot(),
                table.rightPivot(),
                new Matrix(table.cells().rows(), table.cells().cols(), cells));
    }

    private static RowExpr nonZero(RowExpr expr) {
        return expr.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(0));
    }
}
