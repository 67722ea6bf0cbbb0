package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where a table differs from its dataset's earlier versions. It has only positions of rows, and no key or cell.
 *
 * @param batches the first row of each batch that was added at the end, in order. The first is 0, unless nothing was recorded
 * @param witnesses rows that were new in the last version that did more than add at the end, in order, or a sample of them.
 *     Nothing says where that version dropped or changed rows, so every sum must hide those among enough of these
 */
public record RowHistory(List<Long> batches, List<Long> witnesses) {
    /** Of a table that was published before its site kept this record. */
    static final RowHistory UNRECORDED = new RowHistory(List.of(), List.of());

    public static final RowHistory FIRST = new RowHistory(List.of(0L), List.of());

    /** Whether the row is new since the last version that did more than add at the end. */
    public boolean hidesChanges(long row) {
        return (batches.size() > 1 && row >= batches.get(1)) || Collections.binarySearch(witnesses, row) >= 0;
    }

    /** How many of the table's rows were new when its rows last changed. Empty if no change is recorded. */
    OptionalLong latestNewRows(long rows) {
        if (batches.size() > 1) {
            return OptionalLong.of(rows - batches.getLast());
        }
        return witnesses.isEmpty() ? OptionalLong.empty() : OptionalLong.of(witnesses.size());
    }

    RowHistory withBatchesFrom(Collection<Long> rows) {
        return new RowHistory(
                Stream.concat(batches.stream(), rows.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                witnesses);
    }

    /** Runs of rows, as in {@code 0 5200; 17 4900-5199}. */
    String text() {
        return batches.isEmpty() ? "" : runsOf(batches) + "; " + runsOf(witnesses);
    }

    static RowHistory parse(String text) {
        String[] lists = text.split("; ", 2);
        return text.isEmpty() ? UNRECORDED : new RowHistory(rowsOf(lists[0]), rowsOf(lists[lists.length - 1]));
    }

    private static String runsOf(List<Long> rows) {
        List<String> runs = new ArrayList<>();
        for (int first = 0, next = 1; first < rows.size(); next++) {
            if (next == rows.size() || rows.get(next) != rows.get(next - 1) + 1) {
                runs.add(rows.get(first) + (next - first > 1 ? "-" + rows.get(next - 1) : ""));
                first = next;
            }
        }
        return String.join(" ", runs);
    }

    private static List<Long> rowsOf(String runs) {
        return Stream.of(runs.split(" ", -1))
                .filter(run -> !run.isEmpty())
                .map(run -> run.split("-", 2))
                .flatMap(ends -> LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[ends.length - 1]))
                        .limit(RowChanges.MOST_WITNESSES)
                        .boxed())
                .toList();
    }
}
