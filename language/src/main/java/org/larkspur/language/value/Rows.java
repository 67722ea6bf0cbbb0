package org.larkspur.language.value;

import java.util.function.Consumer;

/** A value that stays at the sites: some columns, over some borrowers. */
public record Rows(RowSet set, Columns columns, boolean transposed, Labels labels) implements Tall {
    public Rows(RowSet set, Columns columns, boolean transposed) {
        this(set, columns, transposed, Labels.NONE);
    }

    @Override
    public int width() {
        return columns.count();
    }

    @Override
    public Rows turned() {
        return new Rows(set, columns, !transposed);
    }

    /** Other columns of the same borrowers. */
    public Rows with(Columns other) {
        return new Rows(set, other, transposed);
    }

    @Override
    public void visit(Consumer<Lazy<?>> visitor) {
        set.filters().forEach(visitor);
        columns.visit(visitor);
        labels.visit(visitor);
    }
}
