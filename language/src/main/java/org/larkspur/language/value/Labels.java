package org.larkspur.language.value;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.larkspur.algebra.catalog.Column;

/** What a matrix's rows and columns are called, as in R. An axis without names has an empty list. */
public record Labels(List<Column> rows, List<Column> cols) {
    public static final Labels NONE = new Labels(List.of(), List.of());

    private static final int CELLS_OF_A_NAME = 4;

    public Labels {
        rows = NamedAxis.of(rows);
        cols = NamedAxis.of(cols);
    }

    /** Whether no column is a truth value, a date or text. It takes no time for the axis of a value. */
    public static boolean areAllNumbers(List<Column> axis) {
        return NamedAxis.of(axis).areAllNumbers();
    }

    public boolean areAllNumbers() {
        return areAllNumbers(rows) && areAllNumbers(cols);
    }

    public static Labels of(Value value) {
        return switch (value) {
            case Central central -> central.labels();
            case Rows rows -> rows.labels();
            case null, default -> NONE;
        };
    }

    /** The memory of one axis, in doubles. Levels are the catalog's, and a name counts each time that it occurs. */
    public static long cellsOf(List<Column> axis) {
        return cellsOf(axis.size(), charactersOf(axis));
    }

    public static long cellsOf(long names, long characters) {
        return CELLS_OF_A_NAME * names + characters / 4;
    }

    static long charactersOf(List<Column> axis) {
        return NamedAxis.of(axis).characters();
    }

    /** As a node of its own, so that a {@link Footprint} counts the names with the cells. */
    void visit(Consumer<Lazy<?>> visitor) {
        if (!isEmpty()) {
            visitor.accept(Lazy.known(this));
        }
    }

    public boolean isEmpty() {
        return rows.isEmpty() && cols.isEmpty();
    }

    public Labels turned() {
        return isEmpty() ? this : new Labels(/* rows= */ cols, /* cols= */ rows);
    }

    /** The one column of an n x 1 value, if it has a name. */
    public Optional<Column> only() {
        return cols.size() == 1 ? Optional.of(cols.getFirst()) : Optional.empty();
    }

    /** The value under these names in place of its own. An axis of another length gets none. */
    public Value on(Value value) {
        return switch (value) {
            case Central matrix
            when !matrix.isScalar() && matrix.labels() != this ->
                new Central(
                        matrix.type(),
                        matrix.rows(),
                        matrix.cols(),
                        matrix.cells(),
                        fitting(matrix.rows(), matrix.cols()));
            case Rows tall
            when tall.labels() != this ->
                new Rows(
                        tall.set(),
                        tall.columns(),
                        tall.transposed(),
                        tall.transposed() ? fitting(tall.width(), 0) : fitting(0, tall.width()));
            case null, default -> value;
        };
    }

    private Labels fitting(int height, int width) {
        if ((rows.isEmpty() || rows.size() == height) && (cols.isEmpty() || cols.size() == width)) {
            return this;
        }
        return new Labels(rows.size() == height ? rows : List.of(), cols.size() == width ? cols : List.of());
    }
}
