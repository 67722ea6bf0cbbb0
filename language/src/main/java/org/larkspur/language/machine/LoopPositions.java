package org.larkspur.language.machine;

import java.util.BitSet;
import org.larkspur.language.program.Instruction;

/**
 * Where a routine's loops are in its code.
 *
 * @param inLoop the instructions of their tests and bodies
 * @param carriedLoads those that read a variable to which a loop around them assigns
 */
record LoopPositions(BitSet inLoop, BitSet carriedLoads) {
    static LoopPositions of(Instruction[] code) {
        LoopPositions loops = new LoopPositions(new BitSet(), new BitSet());
        for (int at = 0; at < code.length; at++) {
            if (code[at] instanceof Instruction.Repeat loop) {
                loops.add(code, loop.target(), at + 1);
            }
        }
        return loops;
    }

    private void add(Instruction[] code, int from, int to) {
        inLoop.set(from, to);
        BitSet assigned = new BitSet();
        for (int at = from; at < to; at++) {
            if (code[at] instanceof Instruction.Store(int slot)) {
                assigned.set(slot);
            }
        }
        for (int at = from; at < to; at++) {
            if (code[at] instanceof Instruction.Load(int slot) && assigned.get(slot)) {
                carriedLoads.set(at);
            }
        }
    }
}
