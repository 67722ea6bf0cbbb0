package org.larkspur.language.machine;

import java.util.BitSet;
import java.util.function.Consumer;
import org.larkspur.language.program.Instruction;
import org.larkspur.language.program.Routine;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.LoopNest;
import org.larkspur.language.value.Value;

/** One call in progress. */
final class CallFrame {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    final Routine routine;

    /** The caller's {@link #code}. */
    private final long call;

    /** Null where a variable has no value. */
    final Value[] slots;

    /** A caller stays at its call until the callee returns. */
    int position;

    /** The loops around the call. */
    final LoopNest around;

    /** Those, and its own that are running. */
    LoopNest loops;

    CallFrame(Routine routine, long call, LoopNest around) {
        this(routine, call, new Value[routine.variables().size()], 0, around, around);
    }

    private CallFrame(Routine routine, long call, Value[] slots, int position, LoopNest around, LoopNest loops) {
        this.call = call;
        this.routine = routine;
        this.slots = slots;
        this.position = position;
        this.around = around;
        this.loops = loops;
    }

    CallFrame copy() {
        return new CallFrame(routine, call, slots.clone(), position, around, loops);
    }

    /** A hash of the position and of the calls that led there. */
    long code() {
        return Long.rotateLeft((Long.rotateLeft(call * GOLDEN_RATIO, 29) + position + 1) * GOLDEN_RATIO, 29);
    }

    Instruction instruction() {
        return routine.code()[position];
    }

    Value get(int slot) {
        if (slots[slot] == null) {
            throw Errors.script(
                    "'" + routine.variables().get(slot) + "' has no value yet",
                    "Assign it on every path that leads here.");
        }
        return slots[slot];
    }

    /** Names what the live variables rest on, and lets go of the others. */
    void visitLive(Consumer<Lazy<?>> visitor) {
        BitSet live = routine.live()[position];
        for (int slot = 0; slot < slots.length; slot++) {
            if (!live.get(slot)) {
                slots[slot] = null;
            } else if (slots[slot] != null) {
                slots[slot].visit(visitor);
            }
        }
    }

    /** Names what those variables rest on that are sure to be used. */
    void visitUsed(Consumer<Lazy<?>> visitor) {
        BitSet used = routine.used()[position];
        for (int slot = used.nextSetBit(0); slot >= 0; slot = used.nextSetBit(slot + 1)) {
            if (slots[slot] instanceof Central central) {
                visitor.accept(central.cells());
            }
        }
    }
}
