package org.larkspur.language.program;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Backward data flow over a routine. An aggregate that only dead variables hold is never asked for. */
final class Liveness {
    private Liveness() {}

    /** Neighbouring instructions share a set wherever nothing changes between them. */
    static BitSet[] of(Instruction[] code, int[] resultSlots) {
        BitSet[] live = new BitSet[code.length];
        Arrays.fill(live, new BitSet());
        BitSet results = new BitSet();
        IntStream.of(resultSlots).forEach(results::set);
        boolean changed = true;
        while (changed) {
            changed = false;
            for (int at = code.length - 1; at >= 0; at--) {
                BitSet before = switch (code[at]) {
                    case Instruction.Return _ -> results;
                    case Instruction.Load(int slot) -> with(live[at + 1], slot, true);
                    case Instruction.Store(int slot) -> with(live[at + 1], slot, false);
                    case Instruction.Jump(int target) -> live[target];
                    case Instruction.Repeat loop -> live[loop.target()];
                    case Instruction.SkipIfGiven(int slot, int target) ->
                        with(union(live[at + 1], live[target]), slot, true);
                    case Instruction.Branch branch -> union(live[at + 1], live[branch.otherwise()]);
                    case Instruction.Push _, Instruction.Argument _, Instruction.Apply _, Instruction.Invoke _ ->
                        live[at + 1];
                };
                changed |= !before.equals(live[at]);
                live[at] = before;
            }
        }
        return live;
    }

    static BitSet with(BitSet set, int slot, boolean live) {
        if (set.get(slot) == live) {
            return set;
        }
        BitSet copy = (BitSet) set.clone();
        copy.set(slot, live);
        return copy;
    }

    private static BitSet union(BitSet one, BitSet other) {
        BitSet both = (BitSet) one.clone();
        both.or(other);
        return both;
    }
}
