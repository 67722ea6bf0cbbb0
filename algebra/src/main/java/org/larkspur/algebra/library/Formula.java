package org.larkspur.algebra.library;

import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;

/** A column, a derived column or a condition, as an argument spells it: a DML expression whose variables are columns. */
public sealed interface Formula {
    record Name(String name) implements Formula {}

    record Literal(double value) implements Formula {}

    /** A level, a date or a site. */
    record Quoted(String text) implements Formula {}

    /** @param function an operator's symbol, or a function's name */
    record Call(String function, List<Formula> operands) implements Formula {
        public Formula operand(int index) {
            return operands.get(index);
        }
    }

    /** @throws LarkspurException if the text is not one formula */
    static Formula parse(String text) {
        List<Formula> all = parseList(text);
        if (all.size() != 1) {
            throw FormulaParser.mistake("there are several formulas where one is needed");
        }
        return all.getFirst();
    }

    /** With commas between them. No missing cell makes {@code !}, {@code &} or {@code |} true in them. */
    static List<Formula> parseList(String text) {
        return new FormulaParser(text).all().stream().map(Gaps::inValue).toList();
    }

    /** Itself, and all within it. */
    default Stream<Formula> parts() {
        return this instanceof Call call
                ? Stream.concat(Stream.of(this), call.operands.stream().flatMap(Formula::parts))
                : Stream.of(this);
    }

    /** Whether it tells only which cells are missing, as {@code !is.nan(income)} does. */
    default boolean readsOnlyGaps() {
        return this instanceof Call call
                ? isCallOf("is.nan") || call.operands.stream().allMatch(Formula::readsOnlyGaps)
                : !(this instanceof Name);
    }

    /** What {@code &} joins in it. */
    default Stream<Formula> conjuncts() {
        return isCallOf("&") ? ((Call) this).operands.stream().flatMap(Formula::conjuncts) : Stream.of(this);
    }

    default boolean isCallOf(String... functions) {
        return this instanceof Call call && List.of(functions).contains(call.function);
    }
}
