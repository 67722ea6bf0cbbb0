package org.larkspur.algebra.catalog;

import java.util.List;

/** A dataset's columns, in the order in which a script sees them. All the sites that hold it must have the same. */
public record Schema(List<Column> columns) {
    public Schema {
        columns = List.copyOf(columns);
    }

    public static Schema numeric(List<String> names) {
        return new Schema(names.stream().map(Column::number).toList());
    }

    public List<String> names() {
        return columns.stream().map(Column::name).toList();
    }

    public int size() {
        return columns.size();
    }

    /** The first way in which two unequal schemas differ, in words. */
    public String differenceFrom(Schema other) {
        for (int i = 0; i < Math.min(size(), other.size()); i++) {
            Column mine = columns.get(i);
            Column theirs = other.columns.get(i);
            if (!mine.name().equals(theirs.name())) {
                return "column %d is '%s' at one and '%s' at the other".formatted(i + 1, mine.name(), theirs.name());
            } else if (!mine.equals(theirs)) {
                return "'%s' has %s"
                        .formatted(mine.name(), mine.kind() == theirs.kind() ? "other levels" : "another kind");
            }
        }
        return "one has %d and the other %d".formatted(size(), other.size());
    }
}
