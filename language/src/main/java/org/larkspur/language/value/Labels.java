package org.larkspur.language.value;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.catalog.Column;

/** What a matrix's rows and columns are called, as in R. An axis without names has an empty list. */
public record Labels(List<Column> rows, List<Column> cols) {
    public static final Labels NONE = new Labels(List.of(), List.of());

    public static Labels of(Value value) {
        return switch (value) {
            case Central central -> central.labels();
            case Rows rows -> rows.labels();
            case null, default -> NONE;
        };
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
        return new Labels(rows.size() == height ? rows : List.of(), cols.size() == width ? cols : List.of());
    }
}
