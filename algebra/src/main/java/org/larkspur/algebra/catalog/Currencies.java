package org.larkspur.algebra.catalog;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/** Amounts are never converted, so the sites that name a currency for a column must all name the same one. */
public final class Currencies {
    private final Map<String, Map.Entry<String, String>> first = new HashMap<>();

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
        return Optional.empty();
    }

    public static String remedy(String dataset) {
        return "Its owners must convert it to one currency, and name that in %s.format.json, as in {\"units\": {\"amount\": \"EUR\"}}."
                .formatted(dataset);
    }
}
