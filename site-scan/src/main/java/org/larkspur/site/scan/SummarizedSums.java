package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Rules;
import org.larkspur.gate.SummaryCertificate;
import org.larkspur.gate.Terms;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.view.ViewFinder;
import org.larkspur.kernels.scan.ColumnPreparer;
import org.larkspur.kernels.scan.ExtremeCells;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.memory.SharedBuilds;

/**
 * Answers the sums of prepared columns, and of their squares, from {@link CurveSummary}s that all jobs share. Only new limits need a
 * pass: another fill, shift, scale or choice of columns needs none ({@code journal/7301}). All else goes to {@link PlainAggregates}.
 */
public final class SummarizedSums {
    /** A curve's extreme cells grow with the threshold, and so does the time that each takes to find. */
    private static final int HIGHEST_THRESHOLD = 256;

    private static final int MOST_BYTES_OF_ENDS = 2 << 20;

    private final Scan scan;
    private final PlainAggregates plain;
    private final SharedBuilds<Key, Summary> summaries;

    private record Key(CohortName cohort, Rules rules, Lineage curvesAndLimits) {}

    private record Summary(PassResult pass, CurveSummary.Found found, int bytes) {}

    /** For each run of the table's layout, the limits that its columns have. */
    private record Question(Fragment fragment, PreparedTable table, int[] cells, List<CurveSummary.Plan> limits) {}

    public SummarizedSums(Scan scan, PlainAggregates plain, Quota memory) {
        this.scan = scan;
        this.plain = plain;
        this.summaries = new SharedBuilds<>(memory, Summary::bytes);
    }

    /** As {@link PlainAggregates#evaluate}. */
    public CompletableFuture<List<Verdict>> evaluate(Request request, Cohort cohort, List<Fragment> fragments) {
        List<Optional<Question>> questions = fragments.stream()
                .map(fragment -> questionOf(request, fragment))
                .toList();
        List<Fragment> others = IntStream.range(0, fragments.size())
                .filter(i -> questions.get(i).isEmpty())
                .mapToObj(fragments::get)
                .toList();
        if (others.size() == fragments.size()) {
            return plain.evaluate(request, cohort, fragments);
        }
        CompletableFuture<List<Verdict>> ofOthers = others.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : plain.evaluate(request, cohort, others);
        List<CompletableFuture<Verdict>> verdicts = new ArrayList<>();
        int next = 0;
        for (Optional<Question> question : questions) {
            int index = question.isEmpty() ? next++ : -1;
            verdicts.add(question.map(asked -> CompletableFuture.supplyAsync(
                                    () -> answer(request, asked), Thread::startVirtualThread)
                            .exceptionally(Declined::verdictOf))
                    .orElseGet(() -> ofOthers.thenApply(found -> found.get(index))));
        }
        return allOf(verdicts);
    }

    private static <T> CompletableFuture<List<T>> allOf(List<CompletableFuture<T>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }

    /** Empty unless a pass would take the sums on one prepared table, and would count no filter and keep no value beside them. */
    private static Optional<Question> questionOf(Request request, Fragment fragment) {
        RowExpr summed = switch (fragment) {
            case Fragment.Sums sums -> sums.input();
            case Fragment.Cross cross when cross.left().equals(RowExpr.ONE) -> cross.right();
            case Fragment.Cross cross when cross.right().equals(RowExpr.ONE) -> cross.left();
            default -> RowExpr.ONE;
        };
        if (!RowFormula.suitsWidth(summed) || request.rules().threshold() > HIGHEST_THRESHOLD) {
            return Optional.empty();
        }
        List<RowExpr> nodes = RowExpr.inputsFirst(fragment.roots());
        if (!nodes.stream().allMatch(RowExpr::isRepeatable)) {
            return Optional.empty();
        }
        try {
            SplitOperand split = new Splitter(request, ViewFinder.among(nodes)).split(summed);
            return split.rest().isEmpty()
                            && split.folded().getFirst().view().source() instanceof PreparedTable table
                            && RowProgram.compile(request, fragment.cohort(), List.of(), List.of(summed))
                                    .isEmpty()
                    ? limitsOf(table, request.rules().threshold())
                            .map(limits -> new Question(
                                    fragment, table, split.folded().getFirst().at(), limits))
                    : Optional.empty();
        } catch (Declined _) {
            // The pass is declined in the same way.
            return Optional.empty();
        }
    }

    /** Empty if one curve is clamped in two ways. A column that is clamped to a single value needs no sums. */
    private static Optional<List<CurveSummary.Plan>> limitsOf(PreparedTable table, int threshold) {
        List<CurveSummary.Plan> plans = new ArrayList<>();
        for (PreparedLayout.Run run : table.layout().runs()) {
            CurveSummary.Plan plan = CurveSummary.Plan.unclamped(table.columns(), plans.size(), threshold);
            int[] positions = run.preparer().positions();
            List<PreparedColumn> columns = run.preparer().columns();
            int[] summed = IntStream.range(0, positions.length)
                    .filter(k -> columns.get(k).low() < columns.get(k).high())
                    .toArray();
            for (int k : summed) {
                plan.floors()[positions[k]] = columns.get(k).low();
                plan.caps()[positions[k]] = columns.get(k).high();
            }
            if (ExtremeCells.bytes(run.curves().cols(), threshold) > MOST_BYTES_OF_ENDS
                    || IntStream.of(summed)
                            .anyMatch(k -> plan.floors()[positions[k]]
                                            != columns.get(k).low()
                                    || plan.caps()[positions[k]]
                                            != columns.get(k).high())) {
                return Optional.empty();
            }
            plans.add(plan);
        }
        return Optional.of(plans);
    }

    /** It blocks during any pass. */
    private Verdict answer(Request request, Question question) {
        Fragment fragment = question.fragment;
        List<CompletableFuture<Summary>> wanted = new ArrayList<>();
        for (CurveSummary.Plan limits : question.limits) {
            wanted.add(summary(
                    request,
                    fragment.cohort(),
                    CurveSummary.Plan.unclamped(limits.design(), limits.run(), limits.threshold())));
            wanted.add(limits.clamps() ? summary(request, fragment.cohort(), limits) : wanted.getLast());
        }
        // A pass that another job began may have failed for a reason of that job's.
        Optional<List<Summary>> found = allOf(wanted)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join();
        return found.flatMap(all -> fromSummaries(request, question, all))
                .orElseGet(() -> plain.evaluate(request, fragment.cohort(), List.of(fragment))
                        .join()
                        .getFirst());
    }

    /** @param found for each run, that of its curves and that under its limits */
    private Optional<Verdict> fromSummaries(Request request, Question question, List<Summary> found) {
        Rules rules = request.rules();
        PassResult pass = found.getFirst().pass;
        ReleaseGate gate = new ReleaseGate(
                rules,
                question.fragment.resultRows(),
                question.fragment.resultCols(),
                pass.refusal(),
                Terms.of(question.fragment, request));
        if (gate.refused()) {
            return Optional.of(gate.verdict());
        } else if (found.stream().anyMatch(summary -> summary.found.sums().rows() != pass.rows())) {
            return Optional.empty();
        }
        PreparedLayout layout = question.table.layout();
        SummaryCertificate certificate = new SummaryCertificate(rules, gate, question.table.squared());
        for (int column = 0; column < layout.places().length; column++) {
            int cell = question.cells[column];
            int place = layout.places()[column];
            boolean proved;
            if (layout.isConstant(column)) {
                proved = certificate.provesConstant(cell, layout.constant(column), pass.rows());
            } else {
                int run = layout.runOf(place);
                ColumnPreparer preparer = layout.runs().get(run).preparer();
                proved = certificate.proves(
                        cell,
                        preparer.columns().get(place - preparer.first()),
                        preparer.positions()[place - preparer.first()],
                        found.get(2 * run).found.ends(),
                        found.get(2 * run + 1).found.sums());
            }
            if (!proved) {
                plain.slowPaths().countUnprovedSums();
                return Optional.empty();
            }
        }
        return Optional.of(gate.verdict());
    }

    private CompletableFuture<Summary> summary(Request request, Cohort cohort, CurveSummary.Plan plan) {
        Lineage name = Lineage.of("summary")
                .add(plan.curves().lineage())
                .add(plan.floors())
                .add(plan.caps())
                .build();
        Key key = new Key(request.nameOf(cohort), request.rules(), name);
        return summaries
                .ready(key)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.supplyAsync(
                        () -> summaries.get(key, request::cancelled, _ -> {
                            CurveSummary consumer = plan.consumer(request);
                            PassResult pass =
                                    scan.submit(request, cohort, consumer).join();
                            return new Summary(pass, consumer.findings(), plan.bytes());
                        }),
                        Thread::startVirtualThread));
    }
}
