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

    private final List<Column> columns;
    private final boolean allNumbers;

    private NamedAxis(List<Column> columns) {
        this.columns = List.copyOf(columns);
        this.allNumbers = columns.stream().allMatch(column -> column.kind() == Column.Kind.NUMBER);
    }

    static NamedAxis of(List<Column> columns) {
        return columns instanceof NamedAxis names ? names : columns.isEmpty() ? NONE : new NamedAxis(columns);
    }

    boolean areAllNumbers() {
        return allNumbers;
    }

    @Override
    public Column get(int position) {
        return columns.get(position);
    }

    @Override
    public int size() {
        return columns.size();
    }
}
