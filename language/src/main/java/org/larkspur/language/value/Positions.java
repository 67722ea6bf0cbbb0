package org.larkspur.language.value;

import java.util.function.Consumer;

/** {@code seq(1, n)} for a number of borrowers. Its one lawful use with their rows is {@code table(seq(1, n), code)}. */
public record Positions(Central height) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        height.visit(visitor);
    }

    @Override
    public String description() {
        return "an n x 1 matrix";
    }
}
