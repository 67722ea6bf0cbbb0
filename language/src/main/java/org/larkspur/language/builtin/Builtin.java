package org.larkspur.language.builtin;

import java.util.List;
import java.util.Set;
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
    /** The operands that it takes beyond its parameters. */
    public enum Further {
        NONE,
        UNNAMED,
        NAMED_OR_NOT
    }
}
