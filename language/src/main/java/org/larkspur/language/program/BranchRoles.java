package org.larkspur.language.program;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.language.syntax.Expr;
import org.larkspur.language.syntax.Statement;

/** Reads from the text of a loop or a branch what it is probably for. */
final class BranchRoles {
    private BranchRoles() {}

    /** @param tested the variables in the condition of the enclosing loop */
    static Instruction.Role of(Statement.If choice, Set<String> tested) {
        if (stops(choice.then())) {
            return Instruction.Role.STOPS_IF_TRUE;
        }
        if (stops(choice.otherwise())) {
            return Instruction.Role.STOPS_IF_FALSE;
        }
        if (endsLoop(choice.then(), tested)) {
            return Instruction.Role.ENDS_LOOP_IF_TRUE;
        }
        return endsLoop(choice.otherwise(), tested) ? Instruction.Role.ENDS_LOOP_IF_FALSE : Instruction.Role.CHOOSES;
    }

    /**
     * The {@code if} that is all of a {@code for}, and tests what its own arm changes. Once false it stays false, so the
     * loop is a {@code while} with a limit, and will hardly run as long as its range.
     */
    static Optional<Statement.If> guardOf(Statement.For loop) {
        if (loop.body().size() != 1 || !(loop.body().getFirst() instanceof Statement.If guard)) {
            return Optional.empty();
        }
        Set<String> tested = variablesIn(guard.condition());
        boolean changed = guard.then().stream()
                .anyMatch(statement -> statement instanceof Statement.Assignment assignment
                        && assignment.targets().stream().anyMatch(tested::contains));
        return changed && guard.otherwise().isEmpty() && !stops(guard.then()) && !tested.contains(loop.variable())
                ? Optional.of(guard)
                : Optional.empty();
    }

    /** Whether the body has something like {@code step = step / 2}. */
    static boolean backtracks(List<Statement> body) {
        return body.stream().anyMatch(statement -> switch (statement) {
            case Statement.Assignment(List<String> targets, Expr.Application value) ->
                (value.function().equals("*") || value.function().equals("/"))
                        && value.height() == 1
                        && variablesIn(value).stream().anyMatch(targets::contains);
            case Statement.If choice -> backtracks(choice.then()) || backtracks(choice.otherwise());
            default -> false;
        });
    }

    static Set<String> variablesIn(Expr expr) {
        Set<String> names = new HashSet<>();
        Deque<Expr> open = new ArrayDeque<>(List.of(expr));
        while (!open.isEmpty()) {
            switch (open.pop()) {
                case Expr.Variable variable -> names.add(variable.name());
                case Expr.Application call -> call.operands().forEach(operand -> open.push(operand.value()));
                case Expr.Literal _, Expr.Argument _ -> {}
            }
        }
        return names;
    }

    private static boolean stops(List<Statement> arm) {
        return arm.stream()
                .anyMatch(statement -> statement instanceof Statement.Assignment assignment
                        && assignment.value() instanceof Expr.Application call
                        && call.function().equals("stop"));
    }

    /** {@code done = TRUE} and {@code i = limit} do, and {@code i = i + 1} does not. */
    private static boolean endsLoop(List<Statement> arm, Set<String> tested) {
        return arm.stream()
                .anyMatch(statement -> statement instanceof Statement.Assignment(List<String> targets, Expr value)
                        && targets.stream().anyMatch(tested::contains)
                        && variablesIn(value).stream().noneMatch(targets::contains));
    }
}
