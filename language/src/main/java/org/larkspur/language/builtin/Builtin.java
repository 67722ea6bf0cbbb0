package org.larkspur.language.builtin;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.language.value.Value;

/**
 * A function written in Java.
 *
 * @param variadic whether it takes any number of further operands
 * @param results how many values it gives; several come as {@link Items}, and a function that gives none returns null
 */
public record Builtin(
        String name,
        List<String> parameters,
        Set<String> optional,
        boolean variadic,
        int results,
        Function<Call, Value> body) {}
