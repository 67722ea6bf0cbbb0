package org.larkspur.accuracy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;

/**
 * Follows the other arm of each branch that rounding decides, as in {@code if (r > 1) r = 1}. Each path is the whole script
 * again, under the whole check. The result stands if they all end within the tolerance of it. Combinations of other arms may be
 * left out only if no arm changes a later value by more than rounding.
 */
final class BothArms {
    private static final int MOST_FORKS = 128;

    /** Those that differ from the script's own at the fewest branches come first, and all that differ at one are taken. */
    private static final int MOST_PATHS = 31;

    /** A tie in a loop may stay for all its turns, as that of a vector which is scaled back to length 1 does. */
    private static final int MOST_CARRIED_FORKS = 8;

    private static final String HINT = "Compare with a margin, such as abs(a - b) < 1e-9, or round the value first.";

    private final Check check;
    private final double tolerance;
    private final Deque<Detour> open = new ArrayDeque<>();
    private final Set<Integer> seen = new HashSet<>();
    private final Set<Integer> followed = new HashSet<>();

    /** The script's own result, with printed numbers whose radii cover the paths so far. */
    private Progress.Finished result;

    private boolean droppedPaths;
    private boolean needsEveryPath;

    /**
     * @param forks the branches on the way to the verdict that rounding decided, in order
     * @param proved whether the verdict overrules a refusal. That may have been for any path, so none can be left out.
     */
    record Path(AccuracyVerdict verdict, List<Fork> forks, Operands operands, boolean reordered, boolean proved) {}

    /** A path that is yet to be run, and the one that it leaves at the fork. */
    private record Detour(Map<Fork.Visit, Boolean> arms, Fork fork, Operands ofParent) {}

    interface Check {
        /** A failure of the script is a verdict, unless no arm is given. */
        Path along(Map<Fork.Visit, Boolean> arms) throws InterruptedException;
    }

    BothArms(Check check, double tolerance) {
        this.check = check;
        this.tolerance = tolerance;
    }

    AccuracyVerdict verdict() throws InterruptedException {
        Path own = check.along(Map.of());
        if (!(own.verdict instanceof AccuracyVerdict.Vouched vouched)) {
            return own.verdict;
        } else if (uncarried(own).size() > MOST_FORKS) {
            return refusal(own, "more than " + MOST_FORKS + " branches");
        }
        result = vouched.result();
        List<Double> errors = new ArrayList<>(vouched.estimatedErrors());
        Optional<AccuracyVerdict> ofCarried = firstObjection(own, someCarried(own), errors);
        if (ofCarried.isPresent()) {
            return ofCarried.get();
        }
        branchOff(Map.of(), own);
        for (int left = Math.max(MOST_PATHS, open.size()); !open.isEmpty(); left--) {
            if ((needsEveryPath && (droppedPaths || open.size() > left))
                    || (left == 0 && !followed.containsAll(seen))) {
                return refusal(own, "more branches than can be followed");
            } else if (left == 0) {
                // What an arm changes may be used only in that arm, where no two paths can be compared.
                return firstObjection(own, everyCountOfArms(own), errors)
                        .orElseGet(() -> new AccuracyVerdict.Vouched(result, errors));
            }
            Detour detour = open.poll();
            Path other = check.along(detour.arms);
            Optional<AccuracyVerdict> objection = objection(own, other, errors);
            if (objection.isPresent()) {
                return objection.get();
            }
            followed.add(detour.fork.visit().branch());
            needsEveryPath |= other.operands.differFrom(detour.ofParent);
            branchOff(detour.arms, other);
        }
        return new AccuracyVerdict.Vouched(result, errors);
    }

    private static List<Fork> uncarried(Path path) {
        return path.forks.stream().filter(fork -> !fork.carried()).toList();
    }

    /** Follows one path for each group, which takes the other arms of all its forks. */
    private Optional<AccuracyVerdict> firstObjection(Path own, List<List<Fork>> groups, List<Double> errors)
            throws InterruptedException {
        for (List<Fork> group : groups) {
            Path other = check.along(group.stream().collect(Collectors.toMap(Fork::visit, fork -> !fork.outcome())));
            Optional<AccuracyVerdict> objection = objection(own, other, errors);
            if (objection.isPresent()) {
                return objection;
            }
        }
        return Optional.empty();
    }

    /** The first two forks, the first three and so on, so that a count that the arms keep takes each of its values. */
    private static List<List<Fork>> everyCountOfArms(Path path) {
        List<Fork> forks = uncarried(path);
        return IntStream.rangeClosed(Math.min(2, forks.size()), forks.size())
                .mapToObj(count -> forks.subList(0, count))
                .toList();
    }

    /** Of each branch the first, the last and some evenly between them, each alone. */
    private static List<List<Fork>> someCarried(Path path) {
        return path.forks.stream()
                .filter(Fork::carried)
                .collect(Collectors.groupingBy(fork -> fork.visit().branch()))
                .values()
                .stream()
                .flatMap(forks -> IntStream.range(0, MOST_CARRIED_FORKS)
                        .map(i -> i * (forks.size() - 1) / (MOST_CARRIED_FORKS - 1))
                        .distinct()
                        .mapToObj(turn -> List.of(forks.get(turn))))
                .toList();
    }

    private void branchOff(Map<Fork.Visit, Boolean> arms, Path path) {
        needsEveryPath |= path.proved;
        Map<Fork.Visit, Boolean> taken = new HashMap<>(arms);
        for (Fork fork : uncarried(path)) {
            seen.add(fork.visit().branch());
            if (open.size() < MOST_FORKS) {
                taken.put(fork.visit(), !fork.outcome());
                open.add(new Detour(Map.copyOf(taken), fork, path.operands));
                taken.put(fork.visit(), fork.outcome());
            } else {
                droppedPaths = true;
            }
        }
    }

    private Optional<AccuracyVerdict> objection(Path own, Path other, List<Double> errors) {
        if (other.verdict instanceof AccuracyVerdict.Replan || other.verdict instanceof AccuracyVerdict.Unchecked) {
            return Optional.of(other.verdict);
        }
        if (other.verdict instanceof AccuracyVerdict.Vouched theirs && agree(result, theirs, errors)) {
            result = PrintedRadii.widened(result, List.of(new PrintedRadii.OtherRun(theirs.result(), 1)));
            return Optional.empty();
        }
        return Optional.of(refusal(own, "a branch, and its arms do not give the same outputs"));
    }

    /** @param errors grow to cover the other path's outputs */
    private boolean agree(Progress.Finished own, AccuracyVerdict.Vouched other, List<Double> errors) {
        List<Progress.Output> theirs = other.result().outputs();
        List<String> names = theirs.stream().map(Progress.Output::name).toList();
        for (int i = 0; i < errors.size(); i++) {
            Progress.Output output = own.outputs().get(i);
            int at = names.indexOf(output.name());
            double apart = at < 0
                    ? Double.POSITIVE_INFINITY
                    : RelativeError.of(output.value(), theirs.get(at).value())
                            + other.estimatedErrors().get(at);
            errors.set(i, Math.max(errors.get(i), apart));
        }
        return theirs.size() == errors.size() && errors.stream().allMatch(error -> error <= tolerance);
    }

    private static AccuracyVerdict refusal(Path own, String what) {
        return new AccuracyVerdict.Unstable(
                new LarkspurException(
                        ErrorCode.NUMERICALLY_UNSTABLE,
                        "rounding alone decides " + what,
                        HINT,
                        own.forks.getFirst().line()),
                own.reordered);
    }
}
