package org.larkspur.language.program;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Set;
import org.larkspur.language.builtin.LevelCodes;

/**
 * The variables that reach an output or a condition on every path. The failure of one is sure to be the script's, and so can
 * be reported before a long loop runs on. Any other waits until it is used, so it is safe to leave a variable out.
 */
final class CertainUses {
    /** Each fails if any of its operands has. */
    private static final Set<String> STRICT = Set.of(
            "+",
            LevelCodes.AS_NUMBERS,
            "-",
            "*",
            "/",
            "^",
            "%*%",
            "<",
            "<=",
            ">",
            ">=",
            "unary -",
            "t",
            "abs",
            "sqrt",
            "exp",
            "log",
            "sum",
            "mean",
            "colSums",
            "colMeans",
            "cbind",
            "rbind",
            "solve",
            "as.scalar",
            "as.matrix");

    private CertainUses() {}

    /** Starts from all variables everywhere, and strikes out those that some path does not use. */
    static BitSet[] of(Instruction[] code) {
        BitSet[] used = new BitSet[code.length];
        BitSet all = new BitSet();
        Arrays.stream(code).forEach(step -> {
            if (step instanceof Instruction.Load(int slot)) {
                all.set(slot);
            }
        });
        Arrays.fill(used, all);
        boolean changed = true;
        while (changed) {
            changed = false;
            // For each value on the stack, whether it is used.
            Deque<Boolean> stack = new ArrayDeque<>();
            for (int at = code.length - 1; at >= 0; at--) {
                BitSet before = before(code[at], used, at + 1, stack);
                changed |= !before.equals(used[at]);
                used[at] = before;
            }
        }
        return used;
    }

    private static BitSet before(Instruction instruction, BitSet[] used, int next, Deque<Boolean> stack) {
        return switch (instruction) {
            case Instruction.Return _ -> new BitSet();
            case Instruction.Jump(int target) -> used[target];
            case Instruction.Repeat loop -> used[loop.target()];
            case Instruction.SkipIfGiven(int _, int target) -> both(used[next], used[target]);
            case Instruction.Load(int slot) -> stack.pop() ? Liveness.with(used[next], slot, true) : used[next];
            case Instruction.Store(int slot) -> {
                stack.push(used[next].get(slot));
                yield Liveness.with(used[next], slot, false);
            }
            case Instruction.Branch branch -> {
                stack.push(true);
                yield both(used[next], used[branch.otherwise()]);
            }
            case Instruction.Push _ -> replace(stack, 1, 0, false, used[next]);
            case Instruction.Argument argument -> replace(stack, 1, argument.hasFallback() ? 1 : 0, false, used[next]);
            case Instruction.Invoke call -> replace(stack, call.results(), call.positions().length, false, used[next]);
            case Instruction.Apply call -> {
                String name = call.builtin().name();
                boolean uses = name.equals("write")
                        || name.equals("print")
                        || (STRICT.contains(name) && call.results() == 1 && stack.getFirst());
                yield replace(stack, call.results(), call.positions().length, uses, used[next]);
            }
        };
    }

    /** Puts an instruction's operands on the stack in place of its results. No variable changes. */
    private static BitSet replace(Deque<Boolean> stack, int results, int operands, boolean uses, BitSet after) {
        for (int i = 0; i < results; i++) {
            stack.pop();
        }
        for (int i = 0; i < operands; i++) {
            stack.push(uses);
        }
        return after;
    }

    private static BitSet both(BitSet one, BitSet other) {
        BitSet common = (BitSet) one.clone();
        common.and(other);
        return common;
    }
}
