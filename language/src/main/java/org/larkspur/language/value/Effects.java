package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.PrintedLine;
import org.larkspur.language.Progress;

/** What a run has read, printed, written and promised to check, in order. A wrong guess takes the latest back. */
public final class Effects {
    private static final int MAX_LINES = 20_000;
    private static final int MAX_PRINTED_CHARACTERS = 2 << 20;
    private static final int MAX_WRITES = 1000;
    /** As they are stored, each with its quotes and a comma. */
    private static final int MAX_CHARACTERS_OF_NAMES = 1_500_000;

    final SequencedMap<DatasetName, Value> read = new LinkedHashMap<>();
    private final List<Lazy<?>> nodes = new ArrayList<>();
    private final List<Printed> printed = new ArrayList<>();
    private final List<Written> written = new ArrayList<>();
    private final long mostOutputCells;
    private int settled;
    private CallPlace caller = CallPlace.ofScript();

    @SuppressWarnings("ArrayRecordComponent")
    private record Written(String name, Central value, int line, long charactersOfNames, long[] place) {}

    /** @param nodesBefore how many checks the script had passed on trust when it printed this */
    @SuppressWarnings("ArrayRecordComponent")
    private record Printed(Text text, int line, long turn, long[] place, int nodesBefore) {}

    /** A moment in the run. */
    public record Mark(int nodes, int printed, int written, int read) {}

    Effects(long mostOutputCells) {
        this.mostOutputCells = mostOutputCells;
    }

    /** Says whose effects follow. */
    public void at(CallPlace place) {
        caller = place;
    }

    void print(Text text, int line, LoopNest loops) {
        if (printed.size() == MAX_LINES) {
            throw Errors.limit("the script printed more than " + MAX_LINES + " lines", "Print less often.");
        }
        check(text.characters());
        printed.add(new Printed(text, line, loops.turns(), caller.path(), nodes.size()));
    }

    /** The last lines before the mark that the script has certainly reached, since nothing before them has failed or is pending. */
    public List<String> lastPrinted(Mark mark, int most) {
        int passed = settled;
        while (passed < nodes.size() && nodes.get(passed).isKnown()) {
            passed++;
        }
        int end = mark.printed;
        while (end > 0 && printed.get(end - 1).nodesBefore > passed) {
            end--;
        }
        return printed.subList(Math.max(0, end - most), end).stream()
                .map(one -> one.text.characters())
                .filter(Lazy::isKnown)
                .map(Lazy::get)
                .toList();
    }

    public void write(String name, Central value, int line) {
        if (written.size() == MAX_WRITES) {
            throw Errors.limit("the script wrote more than " + MAX_WRITES + " outputs", "Join them with cbind.");
        }
        Map<String, Long> cells = new HashMap<>();
        written.forEach(earlier -> cells.put(earlier.name, (long) earlier.value.rows() * earlier.value.cols()));
        cells.put(name, (long) value.rows() * value.cols());
        long total = cells.values().stream().mapToLong(Long::longValue).sum();
        if (total > mostOutputCells) {
            throw Errors.limit(
                    "the outputs have %d cells, and a job may write %d".formatted(total, mostOutputCells),
                    "Write less, or split the script.");
        }
        Written output = new Written(name, value, line, charactersOf(value.labels()), caller.path());
        requireRoomForNames(output);
        check(value.cells());
        written.add(output);
    }

    private static long charactersOf(Labels labels) {
        return Labels.charactersOf(labels.rows())
                + Labels.charactersOf(labels.cols())
                + 3L * (labels.rows().size() + labels.cols().size());
    }

    private void requireRoomForNames(Written next) {
        Map<String, Long> characters = new HashMap<>();
        written.forEach(earlier -> characters.put(earlier.name, earlier.charactersOfNames));
        characters.put(next.name, next.charactersOfNames);
        if (mostOutputCells != Long.MAX_VALUE
                && characters.values().stream().mapToLong(Long::longValue).sum() > MAX_CHARACTERS_OF_NAMES) {
            throw Errors.limit(
                    "the names of the outputs' rows and columns have more than %d characters"
                            .formatted(MAX_CHARACTERS_OF_NAMES),
                    "Use shorter names, or fewer.");
        }
    }

    /** The run does not finish until the node is known, and fails if the node does. */
    public void check(Lazy<?> node) {
        node.throwIfFailed();
        if (!node.isKnown()) {
            nodes.add(node);
        }
    }

    /** A seed for a script that gave none. Every run of the script gets the same series. */
    public long nextSeed() {
        return caller.nextSeed();
    }

    public Mark mark() {
        return new Mark(nodes.size(), printed.size(), written.size(), read.size());
    }

    public void revertTo(Mark mark) {
        nodes.subList(mark.nodes, nodes.size()).clear();
        printed.subList(mark.printed, printed.size()).clear();
        written.subList(mark.written, written.size()).clear();
        settled = Math.min(settled, mark.nodes);
        while (read.size() > mark.read) {
            read.pollLastEntry();
        }
    }

    /** Names the nodes before the mark that may be pending or failed. */
    public void visitUnsettled(Mark mark, Consumer<Lazy<?>> visitor) {
        while (settled < mark.nodes
                && (nodes.get(settled).isKnown() || nodes.get(settled).state == Lazy.State.UNKNOWN)) {
            settled++;
        }
        for (int i = settled; i < mark.nodes; i++) {
            visitor.accept(nodes.get(i));
        }
    }

    public void visitAll(Consumer<Lazy<?>> visitor) {
        nodes.forEach(visitor);
        printed.forEach(one -> one.text.visit(visitor));
        written.forEach(output -> output.value.visit(visitor));
    }

    Central lastWritten(String name) {
        return writtenInOrder().reversed().stream()
                .filter(output -> output.name.equals(name))
                .findFirst()
                .orElseThrow()
                .value;
    }

    private List<Written> writtenInOrder() {
        return written.stream()
                .sorted(Comparator.comparing(Written::place, Arrays::compare))
                .toList();
    }

    /** What is not known, as in a rehearsal, is left out. The last write to a name wins. */
    public Progress.Finished finish() {
        Map<String, Progress.Output> outputs = new LinkedHashMap<>();
        for (Written output : writtenInOrder()) {
            if (output.value.isKnown()) {
                Labels labels = output.value.labels();
                AxisNames names = new AxisNames(new Schema(labels.rows()).names(), new Schema(labels.cols()).names());
                outputs.put(output.name, new Progress.Output(output.name, output.value.matrix(), names, output.line));
            }
        }
        List<Printed> known = printed.stream()
                .sorted(Comparator.comparing(Printed::place, Arrays::compare))
                .filter(one -> one.text.characters().isKnown())
                .toList();
        if (known.stream()
                        .mapToLong(one -> one.text.characters().get().length())
                        .sum()
                > MAX_PRINTED_CHARACTERS) {
            throw Errors.limit(
                    "the script printed more than " + MAX_PRINTED_CHARACTERS + " characters",
                    "Write large matrices instead of printing them.");
        }
        return new Progress.Finished(
                List.copyOf(outputs.values()),
                known.stream()
                        .map(one -> new PrintedLine(one.text.pieces(), one.line, one.turn, false))
                        .toList());
    }
}
