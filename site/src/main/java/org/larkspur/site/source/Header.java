package org.larkspur.site.source;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The names at the top of a file, checked. */
record Header(List<String> names) {
    private static final int MAX_COLUMNS = 16_384;

    static Header of(List<String> names) throws ImportException {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (name.isBlank()) {
                throw new ImportException("column " + (seen.size() + 1) + " has no name");
            }
            if (!seen.add(name)) {
                throw new ImportException("column '" + name + "' appears twice");
            }
        }
        if (!seen.contains(RowSource.KEY)) {
            throw new ImportException("column 'key' is missing");
        }
        if (names.size() == 1) {
            throw new ImportException("there is no column but 'key'");
        }
        if (names.size() - 1 > MAX_COLUMNS) {
            throw new ImportException("there are more than " + MAX_COLUMNS + " columns");
        }
        return new Header(List.copyOf(names));
    }

    int keyIndex() {
        return names.indexOf(RowSource.KEY);
    }

    List<String> columns() {
        return names.stream().filter(name -> !name.equals(RowSource.KEY)).toList();
    }
}
