package org.larkspur.algebra.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.BinaryOp.ADD;
import static org.larkspur.algebra.BinaryOp.DIVIDE;
import static org.larkspur.algebra.BinaryOp.GREATER;
import static org.larkspur.algebra.BinaryOp.LESS;
import static org.larkspur.algebra.BinaryOp.MAX;
import static org.larkspur.algebra.BinaryOp.MIN;
import static org.larkspur.algebra.BinaryOp.MULTIPLY;
import static org.larkspur.algebra.BinaryOp.SUBTRACT;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;

class DesignTest {
    private static final double INF = Double.POSITIVE_INFINITY;
    private static final double NAN = Double.NaN;
    private static final RowExpr LOANS = RowExpr.source(new DatasetName("loans"), 4);
    private static final RowExpr X = LOANS.select(2);
    private static final RowExpr GAPS = X.map(UnaryOp.IS_NAN);
    private static final ColumnCurve STORED = new ColumnCurve(X, X);
    private static final ColumnCurve LOG = new ColumnCurve(log(X), X);
    private static final double[] NUMBERS = {0, 1, -1, 2, 0.5, 3, -7, 0.3, 10, 1e-3, INF, -INF, NAN};

    @Test
    void aCapAndAFillAreFoundInAnyOrderAndWording() {
        assertThat(List.of(
                        filled(with(X, MIN, 9), 4),
                        with(filled(X, 4), MIN, 9),
                        number(9).zip(MIN, filled(X, 4)),
                        with(filled(X, 0), MIN, 9).zip(ADD, with(GAPS, MULTIPLY, 4)),
                        with(with(GAPS, MULTIPLY, 4).zip(ADD, filled(X, 0)), MIN, 9),
                        filled(with(X, GREATER, 9).choose(number(9), X), 4),
                        GAPS.choose(number(4), with(X, LESS, 9).choose(X, number(9))),
                        GAPS.map(UnaryOp.NOT).choose(with(X, MIN, 9), number(4)),
                        filled(with(filled(X, 4), MIN, 9), 5)))
                .allSatisfy(column -> assertThat(prepared(with(with(column, SUBTRACT, 3), DIVIDE, 8)))
                        .isEqualTo(new PreparedColumn(STORED, -INF, 9, 4, 3, 0.125)));
    }

    @Test
    void theyAreMovedPastALogarithmAndAScale() {
        assertThat(prepared(log(with(filled(X, 0), MIN, 9)).zip(ADD, with(GAPS, MULTIPLY, 0.7))))
                .isEqualTo(new PreparedColumn(LOG, -INF, Math.log(10), 0.7, 0, 1));
        RowExpr standard = with(with(X, SUBTRACT, 5), DIVIDE, 2);
        assertThat(prepared(filled(with(with(standard, MIN, 3), MAX, -3), 0)))
                .isEqualTo(new PreparedColumn(STORED, -1, 11, 5, 5, 0.5));
    }

    @Test
    void aCurveIsTheSameWhereverItsColumnIsChosen() {
        RowExpr joined = RowExpr.concat(
                List.of(log(LOANS.select(0, 2)), GAPS, number(3), log(LOANS).select(2)));
        Design design = Design.of(joined.select(1, 2, 3, 4));
        assertThat(design.curves()).containsExactly(LOG, STORED, ColumnCurve.ONE);
        assertThat(design.columns().get(1)).isEqualTo(new PreparedColumn(STORED, 0, 0, 1, 0, 1));
        assertThat(STORED.stored()).hasValue(2);
    }

    @Test
    void aLongRecipeIsItsOwnCurve() {
        RowExpr deep = X;
        for (int step = 0; step < 20_000; step++) {
            deep = deep.map(UnaryOp.SIN);
        }
        assertThat(prepared(deep).curve().column()).isEqualTo(deep);
    }

    @Test
    void everyCellIsTheScriptsOnRandomRecipes() {
        Random random = new Random(6101);
        for (int trial = 0; trial < 40_000; trial++) {
            List<RowExpr> steps = new ArrayList<>(List.of(X));
            for (int left = 1 + random.nextInt(6); left > 0; left--) {
                steps.add(next(steps, random));
            }
            PreparedColumn column = prepared(steps.getLast());
            for (double x : NUMBERS) {
                double expected = valueOf(steps.getLast(), x);
                double found = column.apply(
                        valueOf(column.curve().column(), x),
                        valueOf(column.curve().gaps(), x));
                if (found != expected
                        && !(Double.isNaN(found) && Double.isNaN(expected))
                        && !(Math.abs(found / expected - 1) < 2e-15)) {
                    assertThat(found).as("trial %d at %s: %s", trial, x, column).isEqualTo(expected);
                }
            }
        }
    }

    private static RowExpr next(List<RowExpr> steps, Random random) {
        RowExpr x = steps.getLast();
        RowExpr earlier = steps.get(random.nextInt(steps.size()));
        RowExpr c = number(NUMBERS[random.nextInt(NUMBERS.length)]);
        BinaryOp op = pick(random, ADD, SUBTRACT, MULTIPLY, DIVIDE, MIN, MAX);
        RowExpr gaps = earlier.map(UnaryOp.IS_NAN);
        RowExpr marks = random.nextBoolean() ? gaps : gaps.map(UnaryOp.NOT);
        BinaryOp order = pick(random, LESS, GREATER, BinaryOp.LESS_OR_EQUAL, BinaryOp.GREATER_OR_EQUAL);
        RowExpr test = random.nextBoolean() ? marks : random.nextBoolean() ? x.zip(order, c) : c.zip(order, x);
        return switch (random.nextInt(9)) {
            case 0, 1 -> x.zip(op, c);
            case 2 -> c.zip(op, x);
            case 3 -> x.map(pick(random, UnaryOp.LOG, UnaryOp.SQRT, UnaryOp.EXP, UnaryOp.NEGATE, UnaryOp.IS_NAN));
            case 4 -> x.map(UnaryOp.LOG);
            case 5 -> test.choose(c, x);
            case 6 -> test.choose(x, c);
            case 7 -> x.zip(op, marks.zip(MULTIPLY, c));
            default -> (random.nextBoolean() ? marks : earlier).zip(op, x);
        };
    }

    @SafeVarargs
    private static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static double valueOf(RowExpr expr, double x) {
        return switch (expr.op()) {
            case RowOp.Constant(Matrix row) -> row.get(0, 0);
            case RowOp.Unary(UnaryOp function) -> function.apply(valueOf(expr.input(0), x));
            case RowOp.Binary(BinaryOp function) ->
                function.apply(valueOf(expr.input(0), x), valueOf(expr.input(1), x));
            case RowOp.Choose _ -> valueOf(expr.input(valueOf(expr.input(0), x) != 0 ? 1 : 2), x);
            default -> x;
        };
    }

    private static PreparedColumn prepared(RowExpr column) {
        return Design.of(column).columns().getFirst();
    }

    private static RowExpr number(double value) {
        return RowExpr.constant(value);
    }

    private static RowExpr with(RowExpr x, BinaryOp function, double number) {
        return x.zip(function, number(number));
    }

    private static RowExpr filled(RowExpr x, double fill) {
        return x.map(UnaryOp.IS_NAN).choose(number(fill), x);
    }

    private static RowExpr log(RowExpr x) {
        return RowExpr.ONE.zip(ADD, x).map(UnaryOp.LOG);
    }
}
