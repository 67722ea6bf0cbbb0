package org.larkspur.site.store;

import java.util.List;
import java.util.Optional;
import java.util.Set;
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
 * @param untouched the view's parts in which no row has ever changed. They need nothing to hide
 * @param later a later version in which only flags changed. What reads one of those is judged by it, and all else as before
 * @param cuts those that a view serves though it is not served whole. Of a comparison, those between which it binds
 * @param comparisons with the earlier versions that served some of the view's cuts, newest first
 */
public record Changes(
        String name,
        boolean isServed,
        RowHistory history,
        Optional<Snapshot> left,
        Optional<Matured> matured,
        List<Span> untouched,
        Optional<OfFlags> later,
        ServedCuts cuts,
        List<Changes> comparisons) {
    /** The view of a job that tests no declared column. */
    public static final String WHOLE = Freshness.ALL;

    public static final Changes NONE = new Changes(
            "",
            true,
            RowHistory.FIRST,
            Optional.empty(),
            Optional.empty(),
            List.of(),
            Optional.empty(),
            ServedCuts.NONE,
            List.of());

    /** The same rows, which differ only in their flags. */
    public record Matured(Snapshot before, Snapshot after) {}

    /**
     * @param flags each named as by {@link #viewBy}
     * @param rows that the table had then
     */
    public record OfFlags(Set<String> flags, long rows, Changes changes) {}

    /** A column's values from one up to another. Its missing cells have NaN for both. */
    public record Span(double from, double to) {
        /** @param starts where each part but the lowest begins. The missing cells are the last */
        public static Span of(int part, List<Double> starts) {
            return part > starts.size()
                    ? new Span(Double.NaN, Double.NaN)
                    : new Span(
                            part == 0 ? Double.NEGATIVE_INFINITY : starts.get(part - 1),
                            part == starts.size() ? Double.POSITIVE_INFINITY : starts.get(part));
        }

        static Span parse(String text) {
            String[] ends = text.split(" ", 2);
            return new Span(Double.parseDouble(ends[0]), Double.parseDouble(ends[1]));
        }

        String text() {
            return from + " " + to;
        }

        public boolean contains(Span other) {
            return equals(other) || (from <= other.from && other.to <= to);
        }
    }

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
