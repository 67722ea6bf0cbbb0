package org.larkspur.site.policy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Verdict;

/** Screens one attempt by its script's approvals. It remembers what a kept value matches for as long as the attempt holds that value. */
final class ApprovedScript implements Screen {
    private final Map<ApprovedShapes, Map<Lineage, Set<Integer>>> keptByApproval = new HashMap<>();

    ApprovedScript(List<ApprovedShapes> approvals) {
        approvals.forEach(approval -> keptByApproval.put(approval, new HashMap<>()));
    }

    @Override
    public synchronized Optional<Verdict> objectionTo(Fragment fragment, Set<RowExpr> mustBeOpen) {
        // Every approval of the script sees the fragment, since each must remember the values that it keeps.
        ApprovedShapes.Fit best = keptByApproval.entrySet().stream()
                .map(kept -> kept.getKey().fit(fragment, mustBeOpen, kept.getValue()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        return switch (best) {
            case APPROVED -> Optional.empty();
            case UNKNOWN -> Optional.of(new Verdict.Forgotten());
            case NONE -> Optional.of(new Verdict.Refused(Refusal.NOT_ADMITTED));
        };
    }

    @Override
    public List<List<RowExpr>> conjunctions() {
        return keptByApproval.keySet().stream()
                .flatMap(approval -> approval.fixedFilters().stream())
                .map(Divisions::conjunctsOf)
                .toList();
    }

    /** What the step itself recalls stays too, since it may be asked again. */
    @Override
    public synchronized void screened(Work work) {
        Set<Lineage> inUse = new HashSet<>(work.retained());
        RowExpr.inputsFirst(work.fragments().stream()
                        .flatMap(fragment -> fragment.roots().stream())
                        .toList())
                .stream()
                .filter(step -> step.op() instanceof RowOp.Recall)
                .forEach(step -> inUse.add(step.lineage()));
        keptByApproval.values().forEach(kept -> kept.keySet().retainAll(inUse));
    }
}
