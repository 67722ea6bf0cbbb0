package org.larkspur.algebra.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The units of one holder's columns. Numbers are never converted, so a column can be pooled only if all its holders have it in
 * the same unit. A column of numbers is in its holder's currency, unless it has a unit of its own or is no amount.
 *
 * @param holder its name, for messages
 * @param units by column, with the holder's currency under {@link #OTHER_COLUMNS}
 */
public record Currencies(String holder, Map<String, String> units) {
    /** No column has this name. */
    public static final String OTHER_COLUMNS = "";

    /** The unit of a column that has none, and that its schema lists as no amount. */
    public static final String NO_AMOUNT = "";

    public static final String DURATION = "elapsed days";

    /** By position, the columns whose holders differ, each with words that name two of them. */
    public static NavigableMap<Integer, String> conflicts(Schema schema, List<Currencies> holders) {
        NavigableMap<Integer, String> conflicts = new TreeMap<>();
        if (holders.stream().allMatch(other -> other.units.equals(holders.getFirst().units))) {
            return conflicts;
        }
        for (int at = 0; at < schema.size(); at++) {
            Column column = schema.columns().get(at);
            Currencies first = holders.getFirst();
            Optional<Currencies> other = holders.stream()
                    .filter(one -> !one.unitOf(column).equals(first.unitOf(column)))
                    .findFirst();
            if (other.isPresent()
                    && !holders.stream().allMatch(one -> NO_AMOUNT.equals(one.units.get(column.name())))) {
                conflicts.put(
                        at,
                        "column '%s' is %s, but %s"
                                .formatted(column.name(), other.get().describe(column), first.describe(column)));
            }
        }
        return conflicts;
    }

    public static List<Currencies> of(Collection<Holding> holdings) {
        return holdings.stream()
                .map(holding -> new Currencies(holding.site().name(), holding.currencies()))
                .toList();
    }

    public static String remedy(String dataset) {
        return ("Its owners must have it in one unit, and name that: for a whole site as \"currency\" in its configuration, or"
                        + " in %1$s.format.json, as in {\"units\": {\"amount\": \"EUR\"}}. If their currencies differ but"
                        + " it is no amount of money, each must list it under \"not_amounts\" in %1$s.schema.json.")
                .formatted(dataset);
    }

    /** A holder that calls a column no amount still agrees with one of the same currency that does not yet. */
    private Optional<String> unitOf(Column column) {
        return Stream.of(column.name(), OTHER_COLUMNS)
                .filter(_ -> column.kind() == Column.Kind.NUMBER)
                .map(name -> units.getOrDefault(name, NO_AMOUNT))
                .filter(unit -> !unit.equals(NO_AMOUNT))
                .findFirst();
    }

    private String describe(Column column) {
        return (NO_AMOUNT.equals(units.get(column.name()))
                        ? "no amount"
                        : "in " + unitOf(column).orElse("no stated unit"))
                + " at " + holder;
    }
}
