package org.larkspur.language.value;

import org.larkspur.language.Rounding;

/** The loops that are running at one moment of a script, from the innermost out, each with the turn that it is in. */
public final class LoopNest {
    public static final LoopNest NONE = new LoopNest(null, -1, new Object(), 0, 0);

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private final LoopNest outer;
    private final int test;

    /** The same object from the loop's first turn to its last. */
    private final Object start;

    /** A hash of the loops and their turns, which is the same in all runs of the script. */
    private final long turns;

    /** Likewise of the items of the {@code lapply}s around it. */
    private final long items;

    private LoopNest(LoopNest outer, int test, Object start, long turns, long items) {
        this.items = items;
        this.outer = outer;
        this.test = test;
        this.start = start;
        this.turns = turns;
    }

    /**
     * After the test of a loop.
     *
     * @param ofCaller the loops around the function's call, one of which has the same test if the function calls itself
     */
    public LoopNest tested(int branch, boolean goesOn, LoopNest ofCaller) {
        if (test == branch && this != ofCaller) {
            return goesOn ? new LoopNest(outer, test, start, turns + 1, items) : outer;
        }
        return goesOn
                ? new LoopNest(this, branch, new Object(), (turns * GOLDEN_RATIO + branch + 1) * GOLDEN_RATIO, items)
                : this;
    }

    /** The same loops, in the call that {@code lapply} makes for an item. */
    public LoopNest ofItem(int item) {
        long path = (items + item + 1) * GOLDEN_RATIO;
        return new LoopNest(outer, test, start, turns + path, path);
    }

    Rounding.LoopStep at(Object instruction) {
        return new Rounding.LoopStep(instruction, items, turns, outer != null);
    }

    /** Whether there is an innermost loop, and it is none of those that are running at the other moment. */
    public boolean hasEndedBy(LoopNest later) {
        return !later.includes(this);
    }

    /** Those of these loops that are still running at the other moment. */
    public LoopNest sharedWith(LoopNest later) {
        LoopNest shared = this;
        while (!later.includes(shared)) {
            shared = shared.outer;
        }
        return shared;
    }

    long items() {
        return items;
    }

    long turns() {
        return turns;
    }

    public int depth() {
        return outer == null ? 0 : 1 + outer.depth();
    }

    private boolean includes(LoopNest other) {
        LoopNest loop = this;
        while (loop != null && loop.start != other.start) {
            loop = loop.outer;
        }
        return loop != null;
    }
}
