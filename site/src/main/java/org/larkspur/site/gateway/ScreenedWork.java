package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
     * @param rarity refuses the whole work, if one is found
     * @param probed is told if the rows have passed that search and the probes
     */
    CompletableFuture<List<Verdict>> completed(
            CompletableFuture<List<Verdict>> evaluation, CompletableFuture<Optional<Refusal>> rarity, Runnable probed) {
        if (probes.isEmpty()
                && admitted.fragments().size() == objections.size()
                && rarity.state() == Future.State.SUCCESS
                && rarity.resultNow().isEmpty()) {
            probed.run();
            return evaluation;
        }
        return evaluation.thenCombine(rarity, (evaluated, found) -> merged(evaluated, found, probed));
    }

    private List<Verdict> refused(Refusal refusal) {
        return Collections.nCopies(objections.size(), new Verdict.Refused(refusal));
    }

    private List<Verdict> merged(List<Verdict> evaluated, Optional<Refusal> rarity, Runnable probed) {
        Iterator<Verdict> next = evaluated.iterator();
        for (Probe probe : probes) {
            Optional<Refusal> objection = probe.objectionAfter(next.next());
            if (objection.isPresent()) {
                return refused(objection.get());
            }
        }
        if (rarity.isPresent()) {
            return refused(rarity.get());
        }
        probed.run();
        return objections.stream()
                .map(objection -> objection.orElseGet(next::next))
                .toList();
    }
}
