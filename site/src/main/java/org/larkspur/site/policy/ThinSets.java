package org.larkspur.site.policy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Finds the first thin set of each of a step's sums. A table of moments tells apart several sets for each of its cells, which are too
 * many to hold. So they are counted some at a time, as they come.
 */
final class ThinSets {
    private static final int MOST_BYTES = 2 << 20;

    /** With its tally before any row is read. */
    private static final int BYTES_OF_A_SET = 1024;

    private static final int BYTES_OF_A_RECIPE = 128;

    /** Takes the sets of one sum, in one division. */
    final class Search {
        private final Division division;
        private Optional<PartTally.Thin> first = Optional.empty();

        private Search(Division division) {
            this.division = division;
        }

        void add(SummedSet set) {
            if (first.isPresent() || !waiting.add(new Asked(this, set))) {
                return;
            }
            memory.add(BYTES_OF_A_SET
                    + BYTES_OF_A_RECIPE
                            * (set.nonZero().size() + (long) set.zero().size()));
            if (memory.bytes() >= MOST_BYTES) {
                countWaiting();
            }
        }

        Optional<PartTally.Thin> firstThin() {
            countWaiting();
            return first;
        }
    }

    private record Asked(Search search, SummedSet set) {}

    private final BiFunction<Division, Set<SummedSet>, Map<SummedSet, PartTally.Thin>> count;
    private final Workspace.Held memory;
    private final Set<Asked> waiting = new LinkedHashSet<>();

    /** @param count gives those of some sets that are thin */
    ThinSets(Workspace workspace, BiFunction<Division, Set<SummedSet>, Map<SummedSet, PartTally.Thin>> count) {
        this.memory = workspace.hold(0);
        this.count = count;
    }

    Search searchIn(Division division) {
        return new Search(division);
    }

    private void countWaiting() {
        waiting.stream()
                .collect(Collectors.groupingBy(asked -> asked.search.division))
                .forEach(this::count);
        waiting.clear();
        memory.close();
    }

    private void count(Division division, List<Asked> asked) {
        Map<SummedSet, PartTally.Thin> thin = count.apply(
                division, asked.stream().map(Asked::set).collect(Collectors.toCollection(LinkedHashSet::new)));
        for (Asked each : asked) {
            each.search.first = each.search.first.or(() -> Optional.ofNullable(thin.get(each.set)));
        }
    }
}
