package org.larkspur.language.program;

import java.util.List;
import java.util.Optional;
import org.larkspur.language.builtin.Builtin;
import org.larkspur.language.value.Value;

/** One step of the stack machine. Targets are positions in the same {@link Routine}. */
public sealed interface Instruction {
    record Push(Value constant) implements Instruction {}

    record Load(int slot) implements Instruction {}

    record Store(int slot) implements Instruction {}

    /** Pushes an argument of the job. With a fallback, it replaces the top of the stack if the argument is given. */
    record Argument(String name, boolean hasFallback) implements Instruction {}

    /**
     * Replaces the operands on the stack with a built-in's results.
     *
     * @param positions where each operand goes in the {@link Call}
     */
    record Apply(Builtin builtin, int[] positions, List<String> furtherNames, int results) implements Instruction {}

    /**
     * Calls a routine of the program.
     *
     * @param forScalars the routine to call instead when the first operand is a scalar
     * @param positions which parameter each operand is
     * @param forEach whether this is {@code lapply}, which makes a call for each item of the first operand
     */
    record Invoke(
            int routine,
            int forScalars,
            int[] positions,
            int results,
            boolean inLoop,
            boolean inParfor,
            boolean forEach)
            implements Instruction {}

    /** Ends the routine. Its results are in their variables. */
    record Return() implements Instruction {}

    record Jump(int target) implements Instruction {}

    /**
     * Jumps back to a loop's test.
     *
     * @param inParfor whether the loop lies inside a {@code parfor}
     */
    record Repeat(int target, boolean inParfor) implements Instruction {}

    /** Skips the default of a parameter that the caller has given. */
    record SkipIfGiven(int slot, int target) implements Instruction {}

    /**
     * Pops a condition, and jumps to {@code otherwise} if it is false.
     *
     * @param id among all the program's branches
     * @param end where the statement ends
     * @param loop the loop that it tests or guards, or else the innermost {@code while} that it lies in
     */
    record Branch(int id, int otherwise, int end, Role role, Optional<Loop> loop) implements Instruction {}

    /** What a branch looks like it is for. It guides guesses, and never changes a result. */
    enum Role {
        TESTS_LOOP,
        STOPS_IF_TRUE,
        STOPS_IF_FALSE,
        ENDS_LOOP_IF_TRUE,
        ENDS_LOOP_IF_FALSE,
        CHOOSES
    }

    /**
     * @param id that of its test
     * @param backtracks whether its body shrinks a variable by a factor, as a line search does
     */
    record Loop(int id, boolean nested, boolean backtracks) {}
}
