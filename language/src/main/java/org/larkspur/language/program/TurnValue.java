package org.larkspur.language.program;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** How one turn of a loop computes a value from those that the turn began with. One object stands for one value. */
final class TurnValue {
    /** Any value that is the same in every turn. */
    static final TurnValue FIXED = new TurnValue("", List.of(), 0);

    private static final Set<String> LINEAR = Set.of("t", "unary -", "sum", "as.scalar");
    private static final Set<String> SUMS = Set.of("+", "-");
    private static final Set<String> PRODUCTS = Set.of("*", "%*%");

    final int line;

    /** Its steps, written out as a tree. */
    final int size;

    private final String operator;
    private final List<TurnValue> operands;

    TurnValue(String operator, List<TurnValue> operands, int line) {
        this.operator = operator;
        this.operands = operands;
        this.line = line;
        this.size = 1 + operands.stream().mapToInt(operand -> operand.size).sum();
    }

    /** A value of which nothing is known. */
    static TurnValue unknown() {
        return new TurnValue("", List.of(), 0);
    }

    boolean is(TurnValue other) {
        return this == other;
    }

    boolean isFixed() {
        return is(FIXED)
                || ((isLinearStep() || SUMS.contains(operator) || PRODUCTS.contains(operator) || operator.equals("/"))
                        && operands.stream().allMatch(TurnValue::isFixed));
    }

    private boolean isLinearStep() {
        return LINEAR.contains(operator) && operands.size() == 1;
    }

    /** Whether it is a fixed linear function of such parts. */
    boolean isLinearIn(Predicate<TurnValue> part) {
        if (part.test(this)) {
            return true;
        } else if (isLinearStep() || SUMS.contains(operator)) {
            return operands.stream().allMatch(operand -> operand.isLinearIn(part));
        }
        Predicate<TurnValue> linear = operand -> operand.isLinearIn(part);
        return isQuotientOf(linear, TurnValue::isFixed)
                || (PRODUCTS.contains(operator) && joins(TurnValue::isFixed, linear));
    }

    /** A sum or a difference, in either order. */
    boolean isSumOf(Predicate<TurnValue> one, Predicate<TurnValue> other) {
        return SUMS.contains(operator) && joins(one, other);
    }

    /** Whether it adds the product of the other two to a value, or takes that off it. */
    boolean moves(TurnValue value, TurnValue step, Predicate<TurnValue> direction) {
        return isSumOf(value::is, move -> move.isMultipleOf(step::is, direction))
                && (operator.equals("+") || value.is(operands.getFirst()));
    }

    boolean isMultipleOf(Predicate<TurnValue> one, Predicate<TurnValue> other) {
        return operator.equals("*") && joins(one, other);
    }

    boolean isQuotientOf(Predicate<TurnValue> above, Predicate<TurnValue> below) {
        return operator.equals("/") && below.test(operands.getLast()) && above.test(operands.getFirst());
    }

    /** Whether it is a number that adds up products of two linear functions of such parts. */
    boolean isDotOf(Predicate<TurnValue> part) {
        return (operator.equals("sum") || operator.equals("as.scalar"))
                && isLinearIn(term -> PRODUCTS.contains(term.operator)
                        && term.operands.stream().allMatch(side -> side.isLinearIn(part)));
    }

    /** Whether the test holds of each of the conditions that it joins by "and". */
    boolean isAllOf(Predicate<TurnValue> test) {
        return operator.equals("&") ? operands.stream().allMatch(part -> part.isAllOf(test)) : test.test(this);
    }

    /** Whether it says that the value, or its root, is above a fixed one. */
    boolean boundsFromBelow(TurnValue value) {
        List<TurnValue> sides = switch (operator) {
            case ">", ">=" -> operands;
            case "<", "<=" -> operands.reversed();
            default -> List.of();
        };
        return !sides.isEmpty()
                && sides.getLast().isFixed()
                && (sides.getFirst().is(value) || sides.getFirst().isRootOf(value));
    }

    private boolean isRootOf(TurnValue value) {
        return operator.equals("sqrt") && value.is(operands.getFirst());
    }

    boolean restsOn(TurnValue value) {
        return is(value) || operands.stream().anyMatch(operand -> operand.restsOn(value));
    }

    private boolean joins(Predicate<TurnValue> one, Predicate<TurnValue> other) {
        return (one.test(operands.getFirst()) && other.test(operands.getLast()))
                || (one.test(operands.getLast()) && other.test(operands.getFirst()));
    }
}
