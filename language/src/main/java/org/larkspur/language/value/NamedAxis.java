package org.larkspur.language.value;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.larkspur.algebra.catalog.Column;

/**
 * The names along one axis of a matrix. Every operation asks what kinds of column its operands have, and a loop passes the
 * same names on from turn to turn, so the answer is kept with them.
 */
final class NamedAxis extends AbstractList<Column> implements RandomAccess {
    private static final NamedAxis NONE = new NamedAxis(List.of());

    private final Column[] columns;
    private final long characters;
    private final boolean allNumbers;

    private NamedAxis(List<Column> columns) {
        this.columns = columns.toArray(Column[]::new);
        this.characters =
                columns.stream().mapToLong(column -> column.name().length()).sum();
        this.allNumbers = columns.stream().allMatch(column -> column.kind() == Column.Kind.NUMBER);
    }

    static NamedAxis of(List<Column> columns) {
        return columns instanceof NamedAxis names ? names : columns.isEmpty() ? NONE : new NamedAxis(columns);
    }

    long characters() {
        return characters;
    }

    boolean areAllNumbers() {
        return allNumbers;
    }

    @Override
    public Column get(int position) {
        return columns[position];
    }

    @Override
    public int size() {
        return columns.length;
    }
}
