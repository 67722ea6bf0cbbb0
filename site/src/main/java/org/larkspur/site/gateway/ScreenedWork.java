package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.gate.Verdict;
import org.larkspur.site.policy.Probe;
import org.larkspur.site.policy.Screen;

/**
 * A step's work, less the fragments that no approval covers. Each is refused by itself, since a table that a plan merely
 * preferred, or an aggregate that it merely guessed at, should not fail the rest.
 *
 * @param admitted it begins with the probes, which share the step's pass
 * @param objections one for each fragment of the whole work
 */
record ScreenedWork(Work admitted, List<Probe> probes, List<Optional<Verdict>> objections) {
    static ScreenedWork of(Work work, Screen screen, List<Probe> probes) {
        List<Fragment> admitted =
                new ArrayList<>(probes.stream().map(Probe::sums).toList());
        List<Optional<Verdict>> objections = new ArrayList<>();
        for (Fragment fragment : work.fragments()) {
            objections.add(screen.objectionTo(fragment, RangeCheck.rangedIn(fragment, work.checks())));
            if (objections.getLast().isEmpty()) {
                admitted.add(fragment);
            }
        }
        screen.screened(work);
        return new ScreenedWork(new Work(admitted, work.retained(), work.checks()), probes, objections);
    }

    /**
     * The verdicts on the whole work, given those on what was admitted.
     *
     * @param probed is told if the rows have passed the probes
     */
    CompletableFuture<List<Verdict>> completed(CompletableFuture<List<Verdict>> evaluation, Runnable probed) {
        return evaluation.thenApply(evaluated -> merged(evaluated, probed));
    }

    private List<Verdict> refused(Refusal refusal) {
        return Collections.nCopies(objections.size(), new Verdict.Refused(refusal));
    }

    private List<Verdict> merged(List<Verdict> evaluated, Runnable probed) {
        Iterator<Verdict> next = evaluated.iterator();
        for (Probe probe : probes) {
            Optional<Refusal> objection = probe.objectionAfter(next.next());
            if (objection.isPresent()) {
                return refused(objection.get());
            }
        }
        probed.run();
        return objections.stream()
                .map(objection -> objection.orElseGet(next::next))
                .toList();
    }
}
