package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.site.store.BookTable.Field;

/**
 * Finds the flags and texts that a later version of a book only writes otherwise, such as {@code bad} as {@code charged off}, as 1, or
 * as 0 where it was 1. An analyst can match the two versions' groups whatever they are called, so such a change must count for no row.
 * The names prove nothing, so the rows that both versions have decide.
 */
final class Spellings {
    /** Of the rows with a value, so many must have moved together before it is read as another, although the column still has it. */
    private static final double MOVED_TOGETHER = 0.75;
    /** A column of numbers that becomes a flag had small codes, or else it is no spelling of that flag. */
    private static final int LARGEST_CODE = 9;

    /**
     * How one of the later version's columns is read from the earlier version.
     *
     * @param cells the later cell for each earlier one. No two give the same, and one that is left out has no counterpart
     */
    record Spelling(Field earlier, Map<Double, Double> cells) {}

    private record Move(double from, double to) {}

    /** Counts the common rows by their cells in an earlier column and a later one. */
    private record Pair(int earlier, int later, Map<Move, long[]> rows) {
        long rowsOf(Move move) {
            return rows.containsKey(move) ? rows.get(move)[0] : 0;
        }

        /** For each earlier value, where most of its rows have gone. The largest comes first. */
        List<Move> usualMoves() {
            Map<Double, Move> usual = new HashMap<>();
            Comparator<Move> byRows = Comparator.comparingLong(this::rowsOf).thenComparingDouble(Move::to);
            rows.keySet().stream().sorted(byRows).forEach(move -> usual.put(move.from, move));
            return usual.values().stream().sorted(byRows.reversed()).toList();
        }

        boolean isOfNearlyAll(Move move) {
            long all = rows.keySet().stream()
                    .filter(other -> Double.compare(other.from, move.from) == 0)
                    .mapToLong(this::rowsOf)
                    .sum();
            return (double) rowsOf(move) >= MOVED_TOGETHER * (double) all;
        }

        /** Whether the one column tells the other, as two unrelated flags do not. */
        boolean areAlike() {
            return usualMoves().stream()
                            .filter(this::isOfNearlyAll)
                            .map(Move::to)
                            .distinct()
                            .count()
                    > 1;
        }

        long agreeing() {
            return usualMoves().stream().mapToLong(this::rowsOf).sum();
        }
    }

    private final BookTable before;
    private final BookTable after;
    private final List<Pair> pairs = new ArrayList<>();

    private Spellings(BookTable before, BookTable after) {
        this.before = before;
        this.after = after;
        for (int later = 0; later < after.fields().size(); later++) {
            for (int earlier : sourcesOf(later).toArray()) {
                pairs.add(new Pair(earlier, later, new HashMap<>()));
            }
        }
    }

    /** By the later version's fields. One that is left out is read by its name, and by the names of its levels. */
    static Map<Field, Spelling> between(BookTable before, BookTable after) throws IOException {
        Spellings found = new Spellings(before, after);
        Map<Field, Spelling> all = new HashMap<>();
        if (!found.pairs.isEmpty() && !after.beginsWith(before)) {
            found.count();
            found.pairs.stream()
                    .sorted(Comparator.comparingLong(Pair::agreeing))
                    .forEach(pair -> found.spellingOf(pair)
                            .ifPresent(spelling -> all.put(after.fields().get(pair.later), spelling)));
        }
        return all;
    }

    /** A flag under a new name may be any column that is gone. */
    private IntStream sourcesOf(int later) {
        int namesake = before.placeOf(after.fields().get(later));
        if (namesake < 0) {
            return IntStream.range(0, after.isFlag(later) ? before.fields().size() : 0)
                    .filter(earlier -> after.placeOf(before.fields().get(earlier)) < 0);
        }
        Column was = before.fields().get(namesake).column();
        Column now = after.fields().get(later).column();
        boolean losesValues = !now.levels().isEmpty()
                && (was.levels().isEmpty() || !now.levels().containsAll(was.levels()));
        return after.isFlag(later) || losesValues ? IntStream.of(namesake) : IntStream.empty();
    }

    private void count() throws IOException {
        BitSet earlier = new BitSet();
        BitSet later = new BitSet();
        pairs.forEach(pair -> {
            earlier.set(pair.earlier);
            later.set(pair.later);
        });
        try (BookTable.Rows old = before.rowsAs(before, earlier);
                BookTable.Rows fresh = after.rowsAs(after, later)) {
            while (old.hasRow() && fresh.hasRow()) {
                int order = old.compareTo(fresh);
                if (order == 0 && !(after.isRange() && before.isRange() && old.person() != fresh.person())) {
                    for (Pair pair : pairs) {
                        double from = old.cell(pair.earlier);
                        if (isCode(from, before.fields().get(pair.earlier).column())) {
                            pair.rows.computeIfAbsent(new Move(from, fresh.cell(pair.later)), _ -> new long[1])[0]++;
                        }
                    }
                }
                old.skip(order > 0 ? 0 : 1);
                fresh.skip(order < 0 ? 0 : 1);
            }
        }
    }

    private static boolean isCode(double cell, Column column) {
        return !column.levels().isEmpty()
                || Double.isNaN(cell)
                || (cell == Math.rint(cell) && Math.abs(cell) <= LARGEST_CODE);
    }

    /** A value that stays keeps its name. Then come those that have moved, and then the rest, where their names are still free. */
    private Optional<Spelling> spellingOf(Pair pair) {
        Field earlier = before.fields().get(pair.earlier);
        Field later = after.fields().get(pair.later);
        if (before.placeOf(later) < 0 && !pair.areAlike()) {
            return Optional.empty();
        }
        Map<Double, Double> byName = namesakes(earlier.column(), later.column());
        List<Move> usual = pair.usualMoves();
        List<Move> moves = new ArrayList<>(usual);
        moves.removeIf(move -> !Double.valueOf(move.to).equals(byName.get(move.from)));
        usual.stream()
                .filter(move ->
                        !byName.containsKey(move.from) || (after.isFlag(pair.later) && pair.isOfNearlyAll(move)))
                .forEach(moves::add);
        byName.forEach((from, to) -> moves.add(new Move(from, to)));
        Map<Double, Double> cells = new HashMap<>();
        moves.stream()
                .filter(move -> !cells.containsKey(move.from) && !cells.containsValue(move.to))
                .forEachOrdered(move -> cells.put(move.from, move.to));
        boolean isAsItWas = earlier.dataset().equals(later.dataset())
                && earlier.column().equals(later.column())
                && before.isFlag(pair.earlier)
                && cells.equals(byName);
        return isAsItWas ? Optional.empty() : Optional.of(new Spelling(earlier, cells));
    }

    private static Map<Double, Double> namesakes(Column was, Column now) {
        Map<Double, Double> cells = new HashMap<>(Map.of(Double.NaN, Double.NaN));
        if (was.levels().isEmpty() && now.levels().isEmpty()) {
            DoubleStream.of(0, 1).forEach(cell -> cells.put(cell, cell));
        }
        for (int at = 0; at < was.levels().size(); at++) {
            int place = now.levels().indexOf(was.levels().get(at));
            if (place >= 0) {
                cells.put(at + 1.0, place + 1.0);
            }
        }
        return cells;
    }
}
