package org.larkspur.language.value;

import java.util.function.Consumer;

/** {@code diag(w)} for a column at the sites. It can only be a factor of a product, where it weights the rows. */
public record Diagonal(Rows weights) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        weights.visit(visitor);
    }

    @Override
    public String description() {
        return "an n x n matrix";
    }
}
