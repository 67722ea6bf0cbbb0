package org.larkspur.language.program;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.value.Central;

/**
 * The steps of a script's only loop, as formulas. They are the statements after its last test, and a turn runs all or none of them.
 *
 * @param variables those that the steps assign
 * @param tests what must all hold for the steps to run
 * @param lines those of the steps
 */
record LoopTurn(List<Variable> variables, List<TurnValue> tests, Set<Integer> lines) {
    private static final int MOST_INSTRUCTIONS = 200;
    private static final int LARGEST_FORMULA = 1000;

    /** They pass on a difference between two runs. A clamp, a test or a function that levels off could hide it from a few. */
    private static final Set<String> TRANSPARENT = Set.of(
            "+",
            "-",
            "*",
            "/",
            "%*%",
            "unary -",
            "[",
            "t",
            "sum",
            "mean",
            "cbind",
            "rbind",
            "as.scalar",
            "as.matrix",
            "toString",
            "print",
            "write");

    /** @param leaves whether the script may read it after the loop */
    record Variable(TurnValue before, TurnValue after, boolean leaves) {}

    /** Empty unless the loop is entered at most once, writes no output, and hands on nothing but those variables, to plain arithmetic. */
    static Optional<LoopTurn> of(Program program) {
        List<Routine> own = Stream.concat(program.functions().stream(), Stream.of(program.main()))
                .filter(routine -> routine.lines()[0] != LarkspurException.NO_LINE)
                .toList();
        Optional<LoopTurn> turn = Optional.empty();
        int loops = 0;
        int calls = 0;
        for (Routine routine : own) {
            for (int at = 0; at < routine.code().length; at++) {
                if (routine.code()[at] instanceof Instruction.Repeat loop && loops++ == 0) {
                    turn = isTransparentAfter(routine, at) ? of(routine, loop.target(), at) : Optional.empty();
                } else if (routine.code()[at] instanceof Instruction.Invoke call
                        && program.functions().get(call.routine()).lines()[0] != LarkspurException.NO_LINE) {
                    calls += call.forEach() ? 2 : 1;
                    boolean holdsTheLoop = Arrays.stream(
                                    program.functions().get(call.routine()).code())
                            .anyMatch(Instruction.Repeat.class::isInstance);
                    if (holdsTheLoop && !isTransparentAfter(routine, at)) {
                        return Optional.empty();
                    }
                }
            }
        }
        return loops == 1 && calls <= 1 ? turn : Optional.empty();
    }

    private static boolean isTransparentAfter(Routine routine, int at) {
        return Arrays.stream(routine.code(), at + 1, routine.code().length)
                .allMatch(step -> step instanceof Instruction.Apply apply
                        ? TRANSPARENT.contains(apply.builtin().name())
                        : !(step instanceof Instruction.Branch || step instanceof Instruction.Invoke));
    }

    private static Optional<LoopTurn> of(Routine routine, int top, int repeat) {
        Instruction[] code = routine.code();
        int end = code[repeat - 1] instanceof Instruction.Jump(int target) && target == repeat ? repeat - 1 : repeat;
        int first = 1
                + IntStream.range(top, end)
                        .filter(at -> code[at] instanceof Instruction.Branch)
                        .max()
                        .orElseThrow();
        Map<Integer, TurnValue> before = new HashMap<>();
        Set<Integer> counters = new HashSet<>();
        for (int at = top; at < end; at++) {
            boolean plain = switch (code[at]) {
                case Instruction.Store(int slot) -> {
                    before.put(slot, TurnValue.unknown());
                    yield at < first
                            ? counters.add(slot) && !routine.live()[repeat + 1].get(slot)
                            : !counters.contains(slot);
                }
                case Instruction.Branch test -> test.otherwise() >= repeat;
                case Instruction.Apply apply ->
                    apply.results() == 1 && apply.builtin().results() == 1;
                case Instruction.Argument argument -> !argument.hasFallback();
                case Instruction.Push _, Instruction.Load _ -> true;
                case Instruction.Invoke _,
                        Instruction.Jump _,
                        Instruction.Repeat _,
                        Instruction.Return _,
                        Instruction.SkipIfGiven _ -> false;
            };
            if (!plain || at - top > MOST_INSTRUCTIONS) {
                return Optional.empty();
            }
        }
        Set<Integer> lines =
                Set.copyOf(Arrays.stream(routine.lines(), first, end).boxed().toList());
        boolean sharesALine = IntStream.concat(IntStream.range(0, top), IntStream.range(repeat + 1, code.length - 1))
                .anyMatch(at -> lines.contains(routine.lines()[at]));
        List<TurnValue> tests = new ArrayList<>();
        return assigned(routine, top, first, before, tests)
                .flatMap(_ -> assigned(routine, first, end, before, new ArrayList<>()))
                .filter(_ -> !sharesALine)
                .map(after -> new LoopTurn(
                        after.keySet().stream()
                                .map(slot -> new Variable(
                                        before.get(slot), after.get(slot), routine.live()[repeat + 1].get(slot)))
                                .toList(),
                        tests,
                        lines));
    }

    /** @param stack is left with the condition of each branch */
    private static Optional<Map<Integer, TurnValue>> assigned(
            Routine routine, int first, int end, Map<Integer, TurnValue> before, List<TurnValue> stack) {
        Map<Integer, TurnValue> after = new HashMap<>();
        for (int at = first; at < end; at++) {
            switch (routine.code()[at]) {
                case Instruction.Store(int slot) -> after.put(slot, stack.removeLast());
                case Instruction.Load(int slot) ->
                    stack.add(after.getOrDefault(slot, before.getOrDefault(slot, TurnValue.FIXED)));
                case Instruction.Apply apply -> {
                    List<TurnValue> operands = stack.subList(stack.size() - apply.positions().length, stack.size());
                    TurnValue result =
                            applied(apply, List.copyOf(operands), routine.code()[at - 1], routine.lines()[at]);
                    if (result.size > LARGEST_FORMULA) {
                        return Optional.empty();
                    }
                    operands.clear();
                    stack.add(result);
                }
                case Instruction.Branch _ -> {}
                default -> stack.add(TurnValue.FIXED);
            }
        }
        return Optional.of(after);
    }

    private static TurnValue applied(
            Instruction.Apply apply, List<TurnValue> operands, Instruction previous, int line) {
        if (!Arrays.equals(
                apply.positions(), IntStream.range(0, operands.size()).toArray())) {
            return new TurnValue("with named operands", operands, line);
        }
        boolean squares = apply.builtin().name().equals("^")
                && previous instanceof Instruction.Push(Central power)
                && power.number() == 2;
        return squares
                ? new TurnValue("*", List.of(operands.getFirst(), operands.getFirst()), line)
                : new TurnValue(apply.builtin().name(), operands, line);
    }
}
