package org.larkspur.language.machine;

import java.util.Arrays;
import java.util.BitSet;
import org.larkspur.language.program.Instruction;

/**
 * Where a routine's loops are in its code.
 *
 * @param inLoop the instructions of their tests and bodies
 * @param carryingDepths for one that reads a variable, how deep the innermost loop around it lies that assigns to that, from 1
 */
record LoopPositions(BitSet inLoop, int[] carryingDepths) {
    static LoopPositions of(Instruction[] code) {
        LoopPositions loops = new LoopPositions(new BitSet(), new int[code.length]);
        int[] depths = new int[code.length];
        // An outer loop ends after its inner ones, and so comes first.
        for (int at = code.length - 1; at >= 0; at--) {
            if (code[at] instanceof Instruction.Repeat loop) {
                Arrays.fill(depths, loop.target(), at + 1, depths[at] + 1);
                loops.add(code, loop.target(), at + 1, depths[at]);
            }
        }
        return loops;
    }

    private void add(Instruction[] code, int from, int to, int depth) {
        inLoop.set(from, to);
        BitSet assigned = new BitSet();
        for (int at = from; at < to; at++) {
            if (code[at] instanceof Instruction.Store(int slot)) {
                assigned.set(slot);
            }
        }
        for (int at = from; at < to; at++) {
            if (code[at] instanceof Instruction.Load(int slot) && assigned.get(slot)) {
                carryingDepths[at] = depth;
            }
        }
    }
}
