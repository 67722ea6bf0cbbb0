package org.larkspur.site.policy;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Finds the thin sets of a step's sums. A table of moments tells apart several sets for each of its cells, which are too many to
 * hold. So they are counted some at a time, as they come.
 */
final class ThinSets {
    private static final int MOST_BYTES = 2 << 20;
    /** With its tally before any row is read. */
    static final int BYTES_OF_A_SET = 1024;

    private static final int BYTES_OF_A_RECIPE = 128;

    /** Takes the sets of one sum, in one division. */
    final class Search {
        private final Division division;
        private final boolean goesOn;
        private final Map<SummedSet, Thin> found = new LinkedHashMap<>();
        private final Set<StoredColumn> blamed = new HashSet<>();

        private Search(Division division, boolean goesOn) {
            this.division = division;
            this.goesOn = goesOn;
        }

        void add(SummedSet set) {
            if (!isOpen(set) || !waiting.add(new Asked(this, set))) {
                return;
            }
            memory.add(BYTES_OF_A_SET
                    + BYTES_OF_A_RECIPE
                            * (set.nonZero().size() + (long) set.zero().size()));
            if (memory.bytes() >= MOST_BYTES) {
                countWaiting();
            }
        }

        Map<SummedSet, Thin> thin() {
            countWaiting();
            return found;
        }

        private boolean isOpen(SummedSet set) {
            return found.isEmpty() || (goesOn && columnsOf(set).noneMatch(blamed::contains));
        }

        private void note(SummedSet set, Thin place) {
            if (isOpen(set)) {
                found.put(set, place);
                columnsOf(set).max(Comparator.naturalOrder()).ifPresent(blamed::add);
            }
        }
    }

    private record Asked(Search search, SummedSet set) {}

    private final BiFunction<Division, Set<SummedSet>, Map<SummedSet, Thin>> count;
    private final Workspace.Held memory;
    private final Set<Asked> waiting = new LinkedHashSet<>();
    private final Map<RowExpr, Set<StoredColumn>> read = new HashMap<>();

    /** @param count gives those of some sets that are thin */
    ThinSets(Workspace workspace, BiFunction<Division, Set<SummedSet>, Map<SummedSet, Thin>> count) {
        this.memory = workspace.hold(0);
        this.count = count;
    }

    /** @param goesOn after a thin set, with those that do not read the last of its columns */
    Search searchIn(Division division, boolean goesOn) {
        return new Search(division, goesOn);
    }

    private Stream<StoredColumn> columnsOf(SummedSet set) {
        return set.recipes()
                .flatMap(recipe ->
                        read
                                .computeIfAbsent(
                                        recipe, _ -> RecipeColumn.of(recipe, 0).storedBeneath())
                                .stream());
    }

    private void countWaiting() {
        waiting.stream()
                .collect(Collectors.groupingBy(asked -> asked.search.division))
                .forEach(this::count);
        waiting.clear();
        memory.close();
    }

    private void count(Division division, List<Asked> asked) {
        Map<SummedSet, Thin> thin = count.apply(
                division, asked.stream().map(Asked::set).collect(Collectors.toCollection(LinkedHashSet::new)));
        asked.stream()
                .filter(each -> thin.containsKey(each.set))
                .forEach(each -> each.search.note(each.set, thin.get(each.set)));
    }
}
