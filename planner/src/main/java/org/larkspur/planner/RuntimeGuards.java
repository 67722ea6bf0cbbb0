package org.larkspur.planner;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;

/**
 * What one run has taken for granted by skipping rows, moving weights or fusing products. The sites are asked in a round trip that is made anyway, so the
 * script need not wait. If they do not confirm it, the run is void.
 */
final class RuntimeGuards {
    private static final int MOST_UNASKED = 64;
    private static final int REMEMBERED = 256;

    private final Lowering lowering;
    private final Set<Bound> seen = new HashSet<>();
    private final List<Guard> unasked = new ArrayList<>();

    /** A count that must come to all the rows, and what the script must do without if it does not. */
    record Guard(Question count, long allRows, Deoptimization otherwise) {}

    RuntimeGuards(Lowering lowering) {
        this.lowering = lowering;
    }

    /** @param asSent rewrites a fragment as the plan does the aggregate's own */
    void add(Lowering.Lowered lowered, Set<Bound> bounds, Deoptimization otherwise, UnaryOperator<Fragment> asSent) {
        if (seen.size() > REMEMBERED) {
            seen.clear();
        }
        for (Bound bound : bounds) {
            if (seen.add(bound)) {
                Fragment count = lowering.count(bound, lowered).orElseThrow(otherwise::needed);
                Question question = lowering.question(asSent.apply(count), lowered.origin());
                unasked.add(new Guard(question, lowering.rowsOf(count), otherwise));
            }
        }
    }

    boolean isFull() {
        return unasked.size() >= MOST_UNASKED;
    }

    Optional<Route> ask() {
        List<Guard> guards = List.copyOf(unasked);
        unasked.clear();
        return guards.isEmpty() ? Optional.empty() : Optional.of(new Confirmation(guards));
    }

    /** A refusal confirms nothing: the rows that break the bound may be too few to count. */
    record Confirmation(List<Guard> guards) implements Route {
        @Override
        public List<Question> questions() {
            return guards.stream().map(Guard::count).toList();
        }

        @Override
        public Optional<Route> settle(List<Reply> replies) {
            for (int i = 0; i < replies.size(); i++) {
                if (!(replies.get(i) instanceof Reply.Value(Matrix count)
                        && (long) count.get(0, 0) == guards.get(i).allRows)) {
                    throw guards.get(i).otherwise.needed();
                }
            }
            return Optional.empty();
        }
    }
}
