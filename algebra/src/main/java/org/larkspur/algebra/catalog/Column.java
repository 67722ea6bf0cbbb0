package org.larkspur.algebra.catalog;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * What the numbers in one column of a dataset stand for. A missing cell is NaN in every kind.
 *
 * @param levels the values that a text column may take, which are coded from 1 in this order
 */
public record Column(String name, Kind kind, List<String> levels) {
    public enum Kind {
        NUMBER,
        /** Zero or one. */
        BOOLEAN,
        /** Days since 1970-01-01. */
        DATE,
        TEXT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Column {
        levels = levels == null ? List.of() : List.copyOf(levels);
        if (name == null || kind == null || levels.isEmpty() == (kind == Kind.TEXT)) {
            throw new IllegalArgumentException("a column has a name, a kind, and levels only if it is text: " + name);
        }
        if (levels.size() > 1 && Set.copyOf(levels).size() < levels.size()) {
            throw new IllegalArgumentException("column '" + name + "' has a level twice");
        }
    }

    public static Column number(String name) {
        return new Column(name, Kind.NUMBER, List.of());
    }

    /** Empty if the number is no level's code. */
    public Optional<String> level(double code) {
        boolean isCode = code >= 1 && code <= levels.size() && code == Math.rint(code);
        return isCode ? Optional.of(levels.get((int) code - 1)) : Optional.empty();
    }
}
