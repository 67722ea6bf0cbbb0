package org.larkspur.language.program;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** How one turn of a loop computes a value from those that the turn began with. One object stands for one value. */
final class Formula {
    /** Any value that is the same in every turn. */
    static final Formula FIXED = new Formula("", List.of(), 0);

    private static final Set<String> LINEAR = Set.of("t", "unary -", "sum", "as.scalar");
    private static final Set<String> SUMS = Set.of("+", "-");
    private static final Set<String> PRODUCTS = Set.of("*", "%*%");

    final int line;

    /** Its steps, written out as a tree. */
    final int size;

    private final String operator;
    private final List<Formula> operands;

    Formula(String operator, List<Formula> operands, int line) {
        this.operator = operator;
        this.operands = operands;
        this.line = line;
        this.size = 1 + operands.stream().mapToInt(operand -> operand.size).sum();
    }

    /** A value of which nothing is known. */
    static Formula unknown() {
        return new Formula("", List.of(), 0);
    }

    boolean is(Formula other) {
        return this == other;
    }

    boolean isFixed() {
        return is(FIXED)
                || ((isLinearStep() || SUMS.contains(operator) || PRODUCTS.contains(operator) || operator.equals("/"))
                        && operands.stream().allMatch(Formula::isFixed));
    }

    private boolean isLinearStep() {
        return LINEAR.contains(operator) && operands.size() == 1;
    }

    /** Whether it is a fixed linear function of such parts. */
    boolean isLinearIn(Predicate<Formula> part) {
        if (part.test(this)) {
            return true;
        } else if (isLinearStep() || SUMS.contains(operator)) {
            return operands.stream().allMatch(operand -> operand.isLinearIn(part));
        }
        Predicate<Formula> linear = operand -> operand.isLinearIn(part);
        return isQuotientOf(linear, Formula::isFixed)
                || (PRODUCTS.contains(operator) && joins(Formula::isFixed, linear));
    }

    /** A sum or a difference, in either order. */
    boolean isSumOf(Predicate<Formula> one, Predicate<Formula> other) {
        return SUMS.contains(operator) && joins(one, other);
    }

    /** Whether it adds the product of the other two to a value, or takes that off it. */
    boolean moves(Formula value, Formula step, Predicate<Formula> direction) {
        return isSumOf(value::is, move -> move.isMultipleOf(step::is, direction))
                && (operator.equals("+") || value.is(operands.getFirst()));
    }

    boolean isMultipleOf(Predicate<Formula> one, Predicate<Formula> other) {
        return operator.equals("*") && joins(one, other);
    }

    boolean isQuotientOf(Predicate<Formula> above, Predicate<Formula> below) {
        return operator.equals("/") && below.test(operands.getLast()) && above.test(operands.getFirst());
    }

    /** Whether it is a number that adds up products of two linear functions of such parts. */
    boolean isDotOf(Predicate<Formula> part) {
        return (operator.equals("sum") || operator.equals("as.scalar"))
                && isLinearIn(term -> PRODUCTS.contains(term.operator)
                        && term.operands.stream().allMatch(side -> side.isLinearIn(part)));
    }

    private boolean joins(Predicate<Formula> one, Predicate<Formula> other) {
        return (one.test(operands.getFirst()) && other.test(operands.getLast()))
                || (one.test(operands.getLast()) && other.test(operands.getFirst()));
    }
}
