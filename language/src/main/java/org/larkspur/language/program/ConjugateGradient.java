package org.larkspur.language.program;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.language.SolverLoop;
import org.larkspur.language.program.LoopTurn.Variable;

/**
 * Recognizes conjugate gradient from a script's text, never from its values. With A any fixed linear function, a turn must compute
 *
 * <pre>
 * step = rr / (p . A p);  x = x + step * p;  r = r - step * A p;  next = r . r;  p = r + next / rr * p;  rr = next
 * </pre>
 *
 * <p>Then r + A x stays the same whatever the steps are, so all runs whose r vanishes have solved one system. The residual may also
 * be a fixed linear function of x and of other such vectors. Only a small rr or a count may end the loop, and only x may be read
 * after it, by plain arithmetic.
 */
public final class ConjugateGradient {
    private final LoopTurn turn;

    private ConjugateGradient(LoopTurn turn) {
        this.turn = turn;
    }

    public static Optional<SolverLoop> in(Program program) {
        return LoopTurn.of(program).flatMap(turn -> new ConjugateGradient(turn).find());
    }

    private Optional<SolverLoop> find() {
        return where(this::endsTheLoop)
                .flatMap(squares -> where(direction -> isSolvedBy(squares, direction)))
                .map(direction -> new SolverLoop(turn.lines(), direction.after().line))
                .findFirst();
    }

    /** Whether the loop goes on until the variable is small, or a count is reached. */
    private boolean endsTheLoop(Variable squares) {
        Predicate<TurnValue> onlyCounts = test -> where(one -> test.restsOn(one.before()))
                .allMatch(one -> one.after().isSumOf(one.before()::is, TurnValue::isFixed));
        return turn.tests().stream()
                .allMatch(test -> test.isAllOf(onlyCounts.or(part -> part.boundsFromBelow(squares.before()))));
    }

    private boolean isSolvedBy(Variable squares, Variable direction) {
        Predicate<TurnValue> isCurvature = below -> below.isLinearIn(term -> term.isDotOf(direction.before()::is));
        return where(step -> step.after().isQuotientOf(squares.before()::is, isCurvature))
                .anyMatch(step -> isSolvedBy(squares, direction, step.after()));
    }

    private boolean isSolvedBy(Variable squares, Variable direction, TurnValue step) {
        Predicate<TurnValue> isDirection = direction.before()::is;
        List<TurnValue> inStep = where(
                        one -> one.after().moves(one.before(), step, move -> move.isLinearIn(isDirection)))
                .map(Variable::after)
                .toList();
        Predicate<TurnValue> isTurn = part ->
                part.isMultipleOf(isDirection, ratio -> ratio.isQuotientOf(squares.after()::is, squares.before()::is));
        return where(Variable::leaves).allMatch(one -> one.after().moves(one.before(), step, isDirection))
                && turn.variables().stream()
                        .map(Variable::after)
                        .anyMatch(residual -> direction.after().isSumOf(isTurn, part -> part.isLinearIn(residual::is))
                                && squares.after().isDotOf(residual::is)
                                && residual.isLinearIn(part -> part.isFixed() || inStep.contains(part)));
    }

    private Stream<Variable> where(Predicate<Variable> test) {
        return turn.variables().stream().filter(test);
    }
}
