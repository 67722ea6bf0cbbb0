package org.larkspur.language.value;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.catalog.Column;

/** The text columns among whose codes a script has put other numbers, as by filling their gaps with 0. It may test for those. */
public final class FilledText {
    private final Map<String, List<String>> levels = new HashMap<>();

    public void add(Column column) {
        levels.put(column.name(), column.levels());
    }

    /** Empty unless the column of that name has been filled. */
    public Optional<List<String>> levelsOf(String name) {
        return Optional.ofNullable(levels.get(name));
    }
}
