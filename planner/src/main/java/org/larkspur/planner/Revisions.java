package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Demand;

/**
 * A plan and its successors. Each time that the script's own run learns a size or a loop's count, the rest of the script
 * is rehearsed from its answers so far, and planned anew. A twin changes plans where the script did, to stay in step.
 */
final class Revisions {
    private static final int MOST_REVISIONS = 8;
    private static final int MOST_ANSWERS = 4096;
    private static final long MOST_CELLS = 1 << 20;

    /** A change of residence sends each carried value's whole recipe in one step, so it is made only early on. */
    private static final int MOST_ANSWERS_BEFORE_A_MOVE = 64;

    private final BiFunction<Map<Lineage, Matrix>, Forcing, Optional<Plan>> planRest;
    private final NavigableMap<Integer, Plan> bySizesKnown = new TreeMap<>();
    private final Map<Lineage, Matrix> answers = new HashMap<>();
    private long cells;
    private boolean open;

    Revisions(Plan first, BiFunction<Map<Lineage, Matrix>, Forcing, Optional<Plan>> planRest) {
        this.planRest = planRest;
        this.open = !first.guessedSizes().isEmpty();
        bySizesKnown.put(0, first);
    }

    Plan first() {
        return after(0);
    }

    Plan after(int sizesKnown) {
        return bySizesKnown.floorEntry(sizesKnown).getValue();
    }

    void reviseFor(int sizesKnown) {
        if (!open || sizesKnown <= bySizesKnown.lastKey()) {
            return;
        }
        Plan last = after(sizesKnown);
        Forcing forcing = first().forcing();
        boolean early = answers.size() <= MOST_ANSWERS_BEFORE_A_MOVE;
        Plan next = planRest.apply(answers, early ? forcing : forcing.with(last.residence()))
                .orElse(last);
        bySizesKnown.put(sizesKnown, next);
        if (bySizesKnown.size() > MOST_REVISIONS || next.guessedSizes().size() <= sizesKnown) {
            close();
        }
    }

    /** The same demands, whose answers are noted for as long as a revision may come. */
    List<Demand> noting(List<Demand> demands) {
        return open ? demands.stream().<Demand>map(Noted::new).toList() : demands;
    }

    private void note(Fragment aggregate, Matrix answer) {
        cells += answer.values().length;
        if (open && answers.size() < MOST_ANSWERS && cells <= MOST_CELLS) {
            answers.put(aggregate.lineage(), answer);
        } else {
            close();
        }
    }

    private void close() {
        open = false;
        answers.clear();
    }

    private final class Noted implements Demand {
        private final Demand demand;

        Noted(Demand demand) {
            this.demand = demand;
        }

        @Override
        public Fragment fragment() {
            return demand.fragment();
        }

        @Override
        public int line() {
            return demand.line();
        }

        @Override
        public boolean speculative() {
            return demand.speculative();
        }

        @Override
        public void supply(Matrix value) {
            demand.supply(value);
            note(demand.fragment(), value);
        }

        @Override
        public void refuse(LarkspurException reason) {
            demand.refuse(reason);
        }
    }
}
