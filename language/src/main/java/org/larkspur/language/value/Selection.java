package org.larkspur.language.value;

import java.util.function.Consumer;

/**
 * {@code removeEmpty(target=diag(w), margin="rows")}, the older way to write a filter. As the left factor of a product
 * it keeps the rows in which {@code w} is not zero.
 */
public record Selection(Value weights) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        weights.visit(visitor);
    }

    @Override
    public String description() {
        return "a selection matrix";
    }
}
