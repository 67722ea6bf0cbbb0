package org.larkspur.site.policy;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Dates;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;

/** Reads a column's entries under "segments": numbers, dates, and series such as {@code monthly from 2024-01-01}. */
public final class CutPoints {
    private static final Map<String, Integer> MONTHS_APART = Map.of("monthly", 1, "quarterly", 3, "yearly", 12);

    /** A series has an end, so that the segments are the same whenever the policy is read. */
    private static final int MONTHS_IN_A_SERIES = 120;

    private CutPoints() {}

    /** By dataset and column, for those that the site serves. */
    public static Map<DatasetName, Map<String, List<Double>>> declaredFor(List<Holding> holdings, SitePolicy policy) {
        Map<DatasetName, Map<String, List<Double>>> declared = new HashMap<>();
        for (Holding holding : holdings) {
            for (String column : holding.schema().names()) {
                policy.cutsOf(holding.dataset(), column)
                        .ifPresent(cuts -> declared.computeIfAbsent(holding.dataset(), _ -> new HashMap<>())
                                .put(column, cuts));
            }
        }
        return declared;
    }

    static List<Double> of(List<String> entries) {
        return entries.stream().flatMap(CutPoints::of).toList();
    }

    private static Stream<Double> of(String entry) {
        String[] series = entry.split(" from ", 2);
        try {
            if (series.length == 2 && MONTHS_APART.containsKey(series[0])) {
                LocalDate first = LocalDate.parse(series[1]);
                return IntStream.iterate(
                                0, month -> month <= MONTHS_IN_A_SERIES, month -> month + MONTHS_APART.get(series[0]))
                        .mapToObj(month -> (double) first.plusMonths(month).toEpochDay());
            }
            double days = Dates.parse(entry);
            return Stream.of(Double.isNaN(days) ? new BigDecimal(entry).doubleValue() : days);
        } catch (NumberFormatException | DateTimeParseException _) {
            throw new IllegalArgumentException("\"" + entry + "\" in \"segments\" is neither a number nor a date,"
                    + " nor a series such as \"monthly from 2024-01-01\". A text column takes []");
        }
    }
}
