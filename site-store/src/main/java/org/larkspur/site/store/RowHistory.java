package org.larkspur.site.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Which of a table's rows are new since its dataset's earlier versions. It has only positions of rows, and no key or cell.
 *
 * @param batches the first row of each batch that was added at the end, in order. The first is 0, unless nothing was recorded
 * @param isRewritten whether a version has done more than add at the end. Nothing says where it dropped or changed rows, so every sum
 *     must hide those among enough {@link Changes}
 * @param arrivals rows that were new in the last such version, in order, or a sample of them
 * @param edges for each column that has had a {@link Refresh}, those that its bins may have
 */
public record RowHistory(
        List<Long> batches, boolean isRewritten, List<Long> arrivals, Map<String, Crossings.Span> edges) {
    /** Of a table that was published before its site kept this record. */
    static final RowHistory UNRECORDED = new RowHistory(List.of(), false, List.of());

    public static final RowHistory FIRST = new RowHistory(List.of(0L), false, List.of());

    private static final String NO_ARRIVALS = "none";

    public RowHistory(List<Long> batches, boolean isRewritten, List<Long> arrivals) {
        this(batches, isRewritten, arrivals, Map.of());
    }

    RowHistory withEdges(Map<String, Crossings.Span> allowed) {
        return new RowHistory(batches, isRewritten, arrivals, Collections.unmodifiableMap(new TreeMap<>(allowed)));
    }

    static RowHistory ofRewrite(List<Long> arrivals) {
        return new RowHistory(List.of(0L), true, arrivals);
    }

    /** Whether the row is new since the last version that did more than add at the end. */
    public boolean hidesChanges(long row) {
        return (batches.size() > 1 && row >= batches.get(1)) || Collections.binarySearch(arrivals, row) >= 0;
    }

    /** Whether it came with the last change. */
    boolean isAmongNewest(long row) {
        return batches.size() > 1 ? row >= batches.getLast() : hidesChanges(row);
    }

    /** A number that only rows which arrived together share. */
    long batchOf(long row) {
        int found = Collections.binarySearch(batches, row);
        return Collections.binarySearch(arrivals, row) >= 0 ? batches.size() : Math.abs(found + 1) - 1;
    }

    /**
     * How many rows came or went when the table's rows last changed. Empty if no change is recorded.
     *
     * @param left with the last rewrite
     */
    OptionalLong latestChanges(long rows, long left) {
        if (batches.size() > 1) {
            return OptionalLong.of(rows - batches.getLast());
        }
        return isRewritten ? OptionalLong.of(arrivals.size() + left) : OptionalLong.empty();
    }

    RowHistory withBatchesFrom(Collection<Long> rows) {
        return new RowHistory(
                Stream.concat(batches.stream(), rows.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                isRewritten,
                arrivals,
                edges);
    }

    /** Runs of rows, as in {@code 0 5200; 17 4900-5199}, and then each column's edges. */
    String text() {
        return batches.isEmpty()
                ? ""
                : runsOf(batches) + "; " + (isRewritten && arrivals.isEmpty() ? NO_ARRIVALS : runsOf(arrivals))
                        + edges.entrySet().stream()
                                .map(own -> "; %s %s %s"
                                        .formatted(
                                                HexFormat.of()
                                                        .formatHex(own.getKey().getBytes(UTF_8)),
                                                own.getValue().from(),
                                                own.getValue().to()))
                                .collect(Collectors.joining());
    }

    static RowHistory parse(String text) {
        if (text.isEmpty()) {
            return UNRECORDED;
        }
        String[] lists = text.split("; ", -1);
        Map<String, Crossings.Span> edges = Stream.of(lists)
                .skip(2)
                .map(own -> own.split(" ", 3))
                .collect(Collectors.toMap(
                        own -> new String(HexFormat.of().parseHex(own[0]), UTF_8),
                        own -> new Crossings.Span(Double.parseDouble(own[1]), Double.parseDouble(own[2]))));
        return new RowHistory(rowsOf(lists[0]), !lists[1].isEmpty(), rowsOf(lists[1].replace(NO_ARRIVALS, "")))
                .withEdges(edges);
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
                        .limit(2 * RowSample.MOST)
                        .boxed())
                .toList();
    }
}
