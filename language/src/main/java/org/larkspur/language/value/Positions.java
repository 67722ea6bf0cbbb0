package org.larkspur.language.value;

import java.util.function.Consumer;

/**
 * {@code seq(1, n)} for what may be a number of borrowers. Its one lawful use with their rows is {@code table(seq(1, n), code)}.
 *
 * @param last as the script gave it, and so perhaps not whole, or below 1
 */
public record Positions(Central last) implements Value {
    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        last.visit(visitor);
    }

    @Override
    public String description() {
        return "an n x 1 matrix";
    }
}
