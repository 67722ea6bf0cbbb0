package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;

/** The text columns among whose codes a script has put other numbers, as by filling their gaps with 0. It may test for those. */
public final class FilledText {
    private final Map<String, List<String>> lost = new HashMap<>();

    /** A filled column that keeps its levels is known by its own list of them, which follows it through slices and joins. */
    private final Map<List<String>, List<String>> copies = new HashMap<>();

    private final Set<List<String>> filled = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Hears of a column whose codes have gone into one without levels. */
    public void lose(Column column) {
        lost.put(column.name(), column.levels());
    }

    public Optional<List<String>> lostLevelsOf(String name) {
        return Optional.ofNullable(lost.get(name));
    }

    /** An equal column, which counts as filled. */
    public Column fill(Column column) {
        List<String> levels = copies.computeIfAbsent(column.levels(), own -> List.copyOf(new ArrayList<>(own)));
        filled.add(levels);
        return new Column(column.name(), column.kind(), levels);
    }

    /** Hears of a column that may have got some cells of a filled one. */
    public void mix(Column column) {
        filled.add(column.levels());
    }

    public boolean isFilled(Column column) {
        return filled.contains(column.levels());
    }
}
