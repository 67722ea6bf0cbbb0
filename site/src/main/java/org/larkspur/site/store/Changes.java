package org.larkspur.site.store;

import java.util.Optional;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.id.DatasetName;

/**
 * How a table differs from the versions that one view has served before it. A sum must rest on enough of these rows, or two answers
 * could be subtracted to describe a few.
 *
 * @param name equal for datasets that have changed together
 * @param isServed if not, the changes are too few, and the view answers nothing from this version
 * @param left copies of rows that the last rewrite dropped
 * @param matured copies of rows in which it changed a flag
 */
public record Changes(
        String name, boolean isServed, RowHistory history, Optional<Snapshot> left, Optional<Matured> matured) {
    /** The view of a job that tests no declared column. */
    public static final String WHOLE = Freshness.ALL;

    public static final Changes NONE = new Changes("", true, RowHistory.FIRST, Optional.empty(), Optional.empty());

    /** The same rows, which differ only in their flags. */
    public record Matured(Snapshot before, Snapshot after) {}

    /** The view of a job that tests this declared column. */
    public static String viewBy(DatasetName dataset, Column column) {
        return dataset + "." + column.name();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Changes changes && changes.name.equals(name);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }

    @Override
    public String toString() {
        return name;
    }
}
