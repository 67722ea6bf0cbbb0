package org.larkspur.algebra.catalog;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** Amounts are never converted, so the sites that name a currency for a column must all name the same one. */
public final class Currencies {
    /** The unit of a duration. Plain numbers beside it may be raw ticks, so every holder must name this unit if one does. */
    public static final String DURATION = "elapsed days";

    private final Map<String, Map.Entry<String, String>> first = new TreeMap<>();
    private final Map<String, Map<String, String>> holders = new TreeMap<>();

    /**
     * Notes what one more holder says, and tells how that contradicts an earlier one.
     *
     * @param named the currency of each column for which it names one
     */
    public Optional<String> conflictWith(String holder, Map<String, String> named) {
        for (String column : new TreeSet<>(named.keySet())) {
            Map.Entry<String, String> known = first.computeIfAbsent(column, _ -> Map.entry(holder, named.get(column)));
            if (!known.getValue().equals(named.get(column))) {
                return Optional.of("column '%s' is in %s at %s, but in %s at %s"
                        .formatted(column, named.get(column), holder, known.getValue(), known.getKey()));
            }
        }
        holders.put(holder, named);
        return first.entrySet().stream()
                .filter(column -> column.getValue().getValue().equals(DURATION))
                .flatMap(column -> holders.keySet().stream()
                        .filter(other -> !holders.get(other).containsKey(column.getKey()))
                        .map(other ->
                                "column '%s' is in %s at %s, but has plain numbers at %s, which may be a duration's raw ticks"
                                        .formatted(
                                                column.getKey(),
                                                DURATION,
                                                column.getValue().getKey(),
                                                other)))
                .findFirst();
    }

    public static String remedy(String dataset) {
        return "Its owners must convert it to one currency or unit, and name that in %s.format.json, as in {\"units\": {\"amount\": \"EUR\"}}."
                .formatted(dataset);
    }
}
