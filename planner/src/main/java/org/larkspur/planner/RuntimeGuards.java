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
 * What one run has taken for granted by skipping rows. The sites are asked in a round trip that is made anyway, so the
 * script need not wait. If they do not confirm it, the run is void.
 */
final class RuntimeGuards {
    private static final int MOST_UNASKED = 64;
    private static final int REMEMBERED = 256;

    private final Lowering lowering;
    private final Set<Bound> seen = new HashSet<>();
    private final List<Question> unasked = new ArrayList<>();

    RuntimeGuards(Lowering lowering) {
        this.lowering = lowering;
    }

    /** @param asSent rewrites a fragment as the plan does the aggregate's own */
    void add(Lowering.Lowered lowered, UnaryOperator<Fragment> asSent) {
        if (seen.size() > REMEMBERED) {
            seen.clear();
        }
        for (Bound bound : lowering.premises(lowered)) {
            if (seen.add(bound)) {
                Fragment count = lowering.count(bound, lowered).orElseThrow(Deoptimization.KEEP_MASKS::needed);
                unasked.add(lowering.question(asSent.apply(count), lowered.origin()));
            }
        }
    }

    boolean isFull() {
        return unasked.size() >= MOST_UNASKED;
    }

    Optional<Route> ask() {
        List<Question> questions = List.copyOf(unasked);
        unasked.clear();
        return questions.isEmpty()
                ? Optional.empty()
                : Optional.of(new Confirmation(
                        questions,
                        questions.stream()
                                .map(question -> lowering.rowsOf(question.fragment()))
                                .toList()));
    }

    /** A refusal confirms nothing: the rows that break the bound may be too few to count. */
    record Confirmation(List<Question> questions, List<Long> allRows) implements Route {
        @Override
        public Optional<Route> settle(List<Reply> replies) {
            for (int i = 0; i < replies.size(); i++) {
                if (!(replies.get(i) instanceof Reply.Value(Matrix count)
                        && (long) count.get(0, 0) == allRows.get(i))) {
                    throw Deoptimization.KEEP_MASKS.needed();
                }
            }
            return Optional.empty();
        }
    }
}
