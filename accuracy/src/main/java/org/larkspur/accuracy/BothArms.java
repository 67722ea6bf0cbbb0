package org.larkspur.accuracy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Fork;
import org.larkspur.language.Progress;

/**
 * Follows the other arm of each branch that rounding decides, as in {@code if (r > 1) r = 1}. Each path is the whole script
 * again, under the whole check. The result stands if they all end within the tolerance of it.
 */
final class BothArms {
    private static final int MOST_FORKS = 128;

    /** Those that differ from the script's own at the fewest branches come first, and all that differ at one are taken. */
    private static final int MOST_PATHS = 31;

    private static final String HINT = "Compare with a margin, such as abs(a - b) < 1e-9, or round the value first.";

    private final Check check;
    private final double tolerance;
    private final Deque<Map<Fork.Visit, Boolean>> open = new ArrayDeque<>();

    /**
     * @param forks the branches on the way to the verdict that rounding decided, in order
     * @param proved whether the verdict overrules a refusal. That may have been for any path, so none can be left out.
     */
    record Path(AccuracyVerdict verdict, List<Fork> forks, boolean reordered, boolean proved) {}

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
        } else if (own.forks.size() > MOST_FORKS) {
            return refusal(own, "more than " + MOST_FORKS + " branches");
        }
        List<Double> errors = new ArrayList<>(vouched.estimatedErrors());
        branchOff(Map.of(), own.forks);
        boolean proved = own.proved;
        for (int left = Math.max(MOST_PATHS, own.forks.size()); !open.isEmpty(); left--) {
            if (proved && open.size() > left) {
                return refusal(own, "more branches than can be followed");
            } else if (left == 0) {
                break;
            }
            Map<Fork.Visit, Boolean> arms = open.poll();
            Path other = check.along(arms);
            if (other.verdict instanceof AccuracyVerdict.Replan) {
                return other.verdict;
            } else if (!(other.verdict instanceof AccuracyVerdict.Vouched theirs
                    && agree(vouched.result(), theirs, errors))) {
                return refusal(own, "a branch, and its arms do not give the same outputs");
            }
            proved |= other.proved;
            branchOff(arms, other.forks);
        }
        return new AccuracyVerdict.Vouched(vouched.result(), errors);
    }

    private void branchOff(Map<Fork.Visit, Boolean> arms, List<Fork> forks) {
        Map<Fork.Visit, Boolean> taken = new HashMap<>(arms);
        for (int i = 0; i < forks.size() && open.size() < MOST_FORKS; i++) {
            taken.put(forks.get(i).visit(), !forks.get(i).outcome());
            open.add(Map.copyOf(taken));
            taken.put(forks.get(i).visit(), forks.get(i).outcome());
        }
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
