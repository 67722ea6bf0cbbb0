package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.CertificateFiles;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.policy.PartRule;
import org.larkspur.site.policy.PolicyChecks;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/** A site that admits only the library, without its gateway. It notes the rows behind each count and each total income. */
final class Lender implements AutoCloseable {
    static final List<String> HOMES = List.of("barge", "boat", "flat", "house", "hut", "tent");
    private static final DatasetName LOANS = new DatasetName("loans");

    /** @param id is another once the row has changed */
    record Loan(int id, double income, double debt, int home, int months, int bad) {
        private double[] cells() {
            return new double[] {income, debt, home + 1, months, bad};
        }
    }

    /** By term, the ids of the rows behind each cell that has left, with the first call that asked for it. */
    final Map<String, Map<BitSet, String>> released = new TreeMap<>();

    private final Map<String, List<BitSet>> incomesOfCalls = new TreeMap<>();
    private final SiteId name;
    private final Path root;
    private final PolicyFile policy;
    private final SiteStore store;
    private final Evaluator evaluator;
    private final PartRule rule;
    private SortedMap<Long, Loan> book;
    private String fills = "";

    Lender(Path root, int threshold, String segments, SortedMap<Long, Loan> book) throws IOException {
        this(root, threshold, segments, "", book);
    }

    Lender(Path root, int threshold, String segments, String outcomes, SortedMap<Long, Loan> book) throws IOException {
        this.name = new SiteId(root.getFileName().toString());
        this.root = Files.createDirectory(root);
        this.book = book;
        this.policy = new PolicyFile(
                Files.writeString(root.resolve("policy.json"), """
                {"threshold": %d, "analysts": ["*"], "datasets": ["*"], "scripts": ["library"], "masked_joins_with": [],
                 "segments": {"loans": {%s}}, "outcomes": {"loans": [%s]}}
                """.formatted(threshold, segments, outcomes)));
        Secret secret = new Secret(Files.writeString(root.resolve("own.key"), "known only to this site"));
        this.store = SiteStore.open(
                new StoreSettings(
                        name,
                        root.resolve("state"),
                        root.resolve("marks"),
                        secret,
                        secret,
                        () -> threshold,
                        Duration.ZERO,
                        List.of(),
                        () -> true,
                        "",
                        true),
                export(book));
        this.evaluator = new Evaluator(1, 1 << 26, root.resolve("spill"));
        this.rule = new PartRule(
                evaluator, new PolicyChecks(evaluator.workMemory()), CertificateFiles.in(store), store::fillsOf);
    }

    Holding holding() {
        return store.current().holdings().getFirst();
    }

    SortedMap<Long, Loan> book() {
        return new TreeMap<>(book);
    }

    /** Rows that would wait are withdrawn, so that the site has only its book. */
    void publishUnlessHeldBack(SortedMap<Long, Loan> next) throws IOException {
        DataVersion before = store.current().version();
        if (store.publishAndReport(export(next), DroppedRows.ALLOW).version().equals(before)) {
            store.publishAndReport(export(book), DroppedRows.ALLOW);
        } else {
            book = next;
        }
    }

    void declareFills(String entries, SortedMap<Long, Loan> next) throws IOException {
        fills = entries;
        store.publishAndReport(export(next), DroppedRows.ALLOW);
        book = next;
    }

    List<Answer> answer(List<Fragment> fragments, JobScript script, String call) {
        Work work = new Work(fragments, Set.of());
        int threshold = policy.current().threshold();
        PartRule.Step step = new PartRule.Step(
                new AttemptId(new JobId("job"), 1),
                new AnalystId("ann"),
                script,
                policy.approvals(),
                store.current(),
                threshold,
                work,
                0,
                false);
        List<Answer> answers = rule
                .answer(
                        step,
                        admitted -> evaluator.evaluate(
                                step.attempt(), step.analyst(), step.snapshot(), threshold, admitted))
                .join()
                .stream()
                .map(Verdict::answer)
                .toList();
        Matrix cells = new Matrix(
                book.size(),
                5,
                book.values().stream()
                        .map(Loan::cells)
                        .flatMapToDouble(Arrays::stream)
                        .toArray());
        for (int i = 0; i < answers.size(); i++) {
            if (answers.get(i) instanceof Cells && fragments.get(i) instanceof Fragment.Sums sums) {
                note(sums, Map.of(LOANS, cells), call);
            }
        }
        return answers;
    }

    void assertCellsDifferByNoneOrEnough() {
        int threshold = policy.current().threshold();
        released.forEach((term, cells) -> cells.forEach((one, call) -> cells.forEach((other, second) -> {
            BitSet between = (BitSet) one.clone();
            between.xor(other);
            if (!between.isEmpty() && between.cardinality() < threshold) {
                fail(
                        "%d rows of %s lie between two cells of %s: %s, and %s",
                        between.cardinality(), name, term, call, second);
            }
        })));
    }

    /** Among the rows from this id on. Grows a union from each total of a call, and holds it against every other call's. */
    void assertIncomesDifferByNoneOrEnough(int firstId) {
        int threshold = policy.current().threshold();
        incomesOfCalls.forEach((call, some) -> incomesOfCalls.forEach((second, others) -> {
            for (BitSet start : some) {
                BitSet union = start.get(firstId, book.size());
                for (int round = 0; round < 3; round++) {
                    BitSet nearest = nearestUnion(others, union, firstId, 2);
                    nearest.xor(union);
                    if (!nearest.isEmpty() && nearest.cardinality() < threshold) {
                        fail("%d rows lie between the totals of %s, and of %s", nearest.cardinality(), call, second);
                    }
                    union = nearestUnion(some, nearestUnion(others, union, firstId, 25), firstId, 2);
                }
            }
        }));
    }

    /** Of the cells that have more than one in so many of their rows in the target. */
    private BitSet nearestUnion(List<BitSet> cells, BitSet target, int firstId, int oneIn) {
        BitSet union = new BitSet();
        cells.stream()
                .map(cell -> cell.get(firstId, book.size()))
                .filter(cell -> oneIn * cell.stream().filter(target::get).count() > cell.cardinality())
                .forEach(union::or);
        return union;
    }

    private void note(Fragment.Sums sums, Map<DatasetName, Matrix> data, String call) {
        List<Loan> loans = List.copyOf(book.values());
        List<Matrix> filters = sums.cohort().filters().stream()
                .map(filter -> filter.op() instanceof RowOp.HeldBy held
                        ? Matrix.filled(loans.size(), 1, held.sites().contains(name) ? 1 : 0)
                        : PlainEvaluator.rows(filter, data))
                .toList();
        int[] cohort = IntStream.range(0, loans.size())
                .filter(row -> filters.stream().allMatch(filter -> filter.get(row, 0) != 0))
                .toArray();
        Matrix terms = PlainEvaluator.rows(sums.input(), data);
        for (int col = 0; col < terms.cols(); col++) {
            BitSet ids = new BitSet();
            boolean counts = true;
            boolean ofIncomes = true;
            boolean ofDefaults = true;
            for (int row : cohort) {
                if (terms.get(row, col) != 0) {
                    ids.set(loans.get(row).id);
                    counts &= terms.get(row, col) == 1;
                    ofIncomes &= terms.get(row, col) == loans.get(row).income;
                    ofDefaults &= loans.get(row).bad == 1;
                }
            }
            // The rows behind a bin's defaults are all those of the bin, which its count has.
            if (!ofDefaults && (counts || ofIncomes)) {
                released.computeIfAbsent(counts ? "count" : "income", _ -> new LinkedHashMap<>())
                        .putIfAbsent(ids, call);
            }
            if (ofIncomes) {
                incomesOfCalls.computeIfAbsent(call, _ -> new ArrayList<>()).add(ids);
            }
        }
    }

    private Path export(SortedMap<Long, Loan> loans) throws IOException {
        Path folder = Files.createTempDirectory(root, "export");
        List<String> lines = new ArrayList<>(List.of("key,income,debt,home,months,bad"));
        loans.forEach(
                (key, loan) -> lines.add(key + "," + loan.income + "," + (Double.isNaN(loan.debt) ? "" : loan.debt)
                        + "," + HOMES.get(loan.home) + "," + loan.months + "," + loan.bad));
        Files.write(folder.resolve("loans.csv"), lines);
        Files.writeString(folder.resolve("loans.schema.json"), """
                {"columns": [{"name": "income", "kind": "number"}, {"name": "debt", "kind": "number"},
                  {"name": "home", "kind": "text", "levels": ["%s"]},
                  {"name": "months", "kind": "number"}, {"name": "bad", "kind": "number"}], "fills": {%s}}
                """.formatted(String.join("\", \"", HOMES), fills));
        return folder;
    }

    @Override
    public void close() throws IOException {
        evaluator.close();
        store.close();
    }
}
