package org.larkspur.language.value;

import java.util.function.Consumer;

/** An immutable value of the language. */
public sealed interface Value permits Central, Text, Tall, Positions, Diagonal, Selection, OuterProduct, Items {
    /** Names the nodes on which the value rests. */
    void visit(Consumer<Lazy<?>> visitor);

    /** Its kind and shape for an error message, and never its contents. */
    String description();

    /** @param constant a Long, a Double, a Boolean or a String */
    static Value of(Object constant, Lazy.Given how) {
        Value value = of(constant);
        if (value instanceof Central number) {
            number.cells().given = how;
        }
        return value;
    }

    static Value of(Object constant) {
        return switch (constant) {
            case Long whole
            when whole == Long.MAX_VALUE || (long) whole.doubleValue() != whole ->
                throw Errors.script(
                        "the whole number " + whole + " would lose its last digits",
                        "Every number is a double, which is exact up to 2^53. Add .0 to have it rounded.");
            case Long whole -> Central.integer(whole);
            case Integer whole -> Central.integer(whole);
            case Double number -> Central.number(number);
            case Boolean truth -> Central.truth(truth);
            case String text -> Text.of(text);
            default -> throw Errors.script("an argument is not a number, a truth value or a string", "Pass one.");
        };
    }
}
