package org.larkspur.planner.approval;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.ModelQuestions;
import org.larkspur.planner.approval.PossibleFragments.Sent;
import org.larkspur.planner.loops.LogisticAggregate;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.loops.LogisticReader;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * What the descents of one rehearsal would send if they ran ahead. A loss can widen that: where a weight selects the rows, the path
 * is asked over all of them, since an overflow in a row of weight zero would make the script's loss NaN.
 */
final class PossiblePaths {
    private final SiteGroups groups;
    private final LogisticReader reader = new LogisticReader();
    private final Set<List<LogisticModel>> paired = new HashSet<>();

    /** Every turn of a loop gives the same, and a wide design's take long to work out. */
    private final Map<List<Object>, List<Fragment>> examples = new HashMap<>();

    private Optional<Gradient> lastGradient = Optional.empty();
    private Optional<LogisticAggregate> lastLoss = Optional.empty();

    private record Gradient(LogisticAggregate read, Fragment written, CallSite origin, int turn) {}

    PossiblePaths(SiteGroups groups) {
        this.groups = groups;
    }

    /** Returns the fragments that the aggregate adds. */
    List<Sent> hear(Fragment aggregate, CallSite origin, int turn) {
        List<Sent> added = new ArrayList<>();
        reader.read(aggregate).ifPresent(found -> {
            if (found.isLoss()) {
                lastLoss = Optional.of(found);
            } else if (found.isGradientOfColumns()) {
                lastGradient = Optional.of(new Gradient(found, aggregate, origin, turn));
                added.addAll(aheadOf(lastGradient.get(), List.of()));
            }
        });
        if (lastGradient.isPresent()
                && lastLoss.isPresent()
                && paired.add(
                        List.of(lastGradient.get().read.model(), lastLoss.get().model()))) {
            added.addAll(aheadOf(lastGradient.get(), List.of(lastLoss.get())));
        }
        return added;
    }

    private List<Sent> aheadOf(Gradient gradient, List<LogisticAggregate> losses) {
        List<Object> kinds = Stream.concat(Stream.of(gradient.read), losses.stream())
                .<Object>map(ModelQuestions::kindOf)
                .toList();
        return examples.computeIfAbsent(kinds, _ -> examplesOf(gradient, losses)).stream()
                .map(fragment ->
                        new Sent(fragment, gradient.origin.line(), gradient.turn, true, Optional.of(gradient.written)))
                .toList();
    }

    private List<Fragment> examplesOf(Gradient gradient, List<LogisticAggregate> losses) {
        ModelQuestions questions = new ModelQuestions(gradient.read.model(), gradient.origin, groups);
        return questions.cover(gradient.read) && losses.stream().allMatch(questions::cover)
                ? questions.examples()
                : List.of();
    }
}
