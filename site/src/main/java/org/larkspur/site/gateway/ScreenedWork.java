package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.gate.Verdict;
import org.larkspur.site.policy.Approvals;

/**
 * A step's work, less the fragments that no approval covers. Each is refused by itself, since a table that a plan merely
 * preferred, or an aggregate that it merely guessed at, should not fail the rest.
 *
 * @param objections one for each fragment of the whole work
 */
record ScreenedWork(Work admitted, List<Optional<Verdict>> objections) {
    static ScreenedWork of(Work work, Approvals approvals, Optional<Lineage> subject) {
        List<Fragment> admitted = new ArrayList<>();
        List<Optional<Verdict>> objections = new ArrayList<>();
        for (Fragment fragment : work.fragments()) {
            objections.add(approvals.objectionTo(subject, fragment, RangeCheck.rangedIn(fragment, work.checks())));
            if (objections.getLast().isEmpty()) {
                admitted.add(fragment);
            }
        }
        return new ScreenedWork(new Work(admitted, work.retained(), work.checks()), objections);
    }

    /** The verdicts on the whole work, given those on what was admitted. */
    CompletableFuture<List<Verdict>> completed(CompletableFuture<List<Verdict>> evaluation) {
        return admitted.fragments().size() == objections.size() ? evaluation : evaluation.thenApply(this::merged);
    }

    private List<Verdict> merged(List<Verdict> evaluated) {
        Iterator<Verdict> next = evaluated.iterator();
        return objections.stream()
                .map(objection -> objection.orElseGet(next::next))
                .toList();
    }
}
