package org.larkspur.language.builtin;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.larkspur.language.value.Value;

/**
 * A function written in Java.
 *
 * @param byPosition how many of the parameters may be given without their names
 * @param results how many values it gives; several come as {@link Items}, and a function that gives none returns null
 */
public record Builtin(
        String name,
        List<String> parameters,
        Set<String> optional,
        int byPosition,
        Further further,
        int results,
        Function<Call, Value> body) {
    /** The same function, which first makes a check of its call. */
    Builtin after(Consumer<Call> check) {
        return new Builtin(name, parameters, optional, byPosition, further, results, call -> {
            check.accept(call);
            return body.apply(call);
        });
    }

    /** The operands that it takes beyond its parameters. */
    public enum Further {
        NONE,
        UNNAMED,
        NAMED_OR_NOT
    }
}
