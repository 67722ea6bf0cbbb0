package org.larkspur.language.value;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * A list, or the several results of a function.
 *
 * @param names empty for an item that has none
 */
public record Items(List<Value> values, List<String> names, int depth, int total) implements Value {
    public static final int MAX_TOTAL = 10_000;

    private static final int MAX_DEPTH = 32;

    public static Items of(List<? extends Value> values) {
        return of(values, Collections.nCopies(values.size(), ""));
    }

    public static Items of(List<? extends Value> values, List<String> names) {
        int depth = 1;
        long total = values.size();
        for (Value value : values) {
            if (value instanceof Items inner) {
                depth = Math.max(depth, inner.depth + 1);
                total += inner.total;
            }
        }
        if (depth > MAX_DEPTH || total > MAX_TOTAL) {
            throw Errors.limit(
                    "a list has more than %d items, or nests more than %d deep".formatted(MAX_TOTAL, MAX_DEPTH),
                    "Keep the values in a matrix.");
        }
        return new Items(List.copyOf(values), List.copyOf(names), depth, (int) total);
    }

    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        values.forEach(value -> value.visit(visitor));
    }

    @Override
    public String description() {
        return "a list";
    }
}
