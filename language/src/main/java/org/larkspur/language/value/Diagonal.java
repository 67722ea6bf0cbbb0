package org.larkspur.language.value;

import java.util.function.Consumer;

/**
 * {@code diag(w)}, without its zeros. As a factor of a product it weights the rows. That is all it can be if the column
 * is at the sites. A long central column's is written out in full for any other use.
 */
public record Diagonal(Value weights) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        weights.visit(visitor);
    }

    @Override
    public String description() {
        return "an n x n matrix";
    }
}
