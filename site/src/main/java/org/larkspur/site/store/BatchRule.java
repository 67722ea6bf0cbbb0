package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.gate.PartRules;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.store.Publication.Part;

/**
 * Records where each new table differs from the last, so that the site can judge the new rows of every sum by themselves. Under
 * approvals it holds back a version that has too few of them, since the site could then answer nothing.
 */
record BatchRule(StoreSettings settings, TableDirectory directory, TableRestorer restorer) {
    /** @param known the parts of earlier versions. A table that is published again gives the answers that it gave before */
    Publication withHistories(Publication next, Optional<Publication> last, List<Part> known) throws IOException {
        List<Part> parts = new ArrayList<>();
        for (Part part : next.parts()) {
            Optional<Part> served = last.flatMap(version -> version.part(part.dataset()));
            Optional<Part> same = Stream.concat(served.stream(), known.stream())
                    .filter(old ->
                            old.dataset().equals(part.dataset()) && old.table().equals(part.table()))
                    .findFirst();
            if (same.isPresent() || served.isEmpty()) {
                parts.add(part.with(
                        same.map(old -> RowHistory.parse(old.history())).orElse(RowHistory.FIRST)));
            } else {
                parts.add(part.with(historyAfter(served.get(), directory.table(part.table()), next)));
            }
        }
        return new Publication(next.version(), List.copyOf(parts));
    }

    /** Without a record, the sizes that rule 7 remembers tell where the appends began. */
    RowHistory historyOf(Part part) throws IOException {
        if (!part.history().isEmpty()) {
            return RowHistory.parse(part.history());
        }
        long latest =
                directory.table(part.table()).rows() - settings.threshold().getAsInt();
        return RowHistory.FIRST.withBatchesFrom(restorer.rememberedSizes(part.dataset()).stream()
                .filter(size -> size <= latest)
                .toList());
    }

    private RowHistory historyAfter(Part served, SegmentedTable after, Publication next) throws IOException {
        SegmentedTable before = directory.table(served.table());
        if (!settings.needsApprovals().getAsBoolean() && !after.beginsWith(before)) {
            // Any script could read the rows that have changed, so there is nothing left to hide.
            return RowHistory.FIRST;
        }
        RowHistory earlier = historyOf(served);
        Optional<RowHistory> history = RowChanges.historyOf(after, before, earlier);
        int least = new PartRules(settings.threshold().getAsInt()).leastPart(columnsBeside(after, next));
        if (!settings.needsApprovals().getAsBoolean()
                || history.filter(own -> own.equals(earlier) || own.equals(RowHistory.FIRST))
                        .isPresent()) {
            return history.orElseThrow();
        }
        boolean isAppend = history.filter(own -> own.batches().size() > 1).isPresent();
        long newRows = isAppend
                ? after.rows() - before.rows()
                : history.map(own -> own.witnesses().size()).orElse(0);
        if (newRows < least) {
            throw new ImportException(
                    "TOO_FEW_ROWS: dataset '%s' %s %d new rows, and answers before and after could be subtracted to show %s. Hold the change back until it brings at least %d new rows, and have any partner hold back the same keys"
                            .formatted(
                                    served.dataset(),
                                    isAppend ? "has only" : "drops, changes or moves rows but has only",
                                    newRows,
                                    isAppend ? "them" : "the others",
                                    least));
        }
        return history.orElseThrow();
    }

    private int columnsBeside(SegmentedTable table, Publication version) {
        return version.parts().stream()
                .map(part -> directory.table(part.table()))
                .filter(other -> other.keys().equals(table.keys()))
                .mapToInt(other -> other.schema().size())
                .sum();
    }
}
