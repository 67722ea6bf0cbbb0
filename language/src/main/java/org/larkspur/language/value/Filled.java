package org.larkspur.language.value;

import java.util.function.Consumer;

/** One row, repeated. It becomes a constant at the sites if it meets {@link Rows}, and is written out otherwise. */
public record Filled(Central height, Central row, boolean transposed) implements Tall {
    @Override
    public int width() {
        return row.cols();
    }

    @Override
    public Filled turned() {
        return new Filled(height, row, !transposed);
    }

    public Filled with(Central other) {
        return new Filled(height, other.as(Central.Type.MATRIX), transposed);
    }

    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        height.visit(visitor);
        row.visit(visitor);
    }
}
