package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Currencies;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.CurrencyNames;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;

/** A site that is no trial publishes only once it has stated its currency. Each version keeps the one that it was published in. */
record UnitsRule(StoreSettings settings, TableDirectory directory) {
    void requireStated() throws ImportException {
        if (!settings.trial() && settings.currency().isEmpty()) {
            throw new ImportException(
                    "the site has not stated the currency of its amounts. Add it to the site's configuration, as in \"currency\": \"EUR\", and start the site again");
        }
    }

    /** A part that was published without a currency is in the {@link FirstCurrency}. */
    Map<String, String> of(Part part) throws IOException {
        return hasCurrency(part)
                ? part.currencies()
                : CurrencyNames.atSite(part.currencies(), Set.of(), new FirstCurrency(settings).get());
    }

    /** Before a version is served, so that no later setting can relabel its amounts. */
    void settle(Publication served) throws IOException {
        if (!served.ownParts().stream().allMatch(UnitsRule::hasCurrency)) {
            new FirstCurrency(settings).keep();
        }
    }

    private static boolean hasCurrency(Part part) {
        return part.currencies().containsKey(Currencies.OTHER_COLUMNS);
    }

    /**
     * The version of these parts. Each records its currency, if it has not yet.
     *
     * @param missed a version that the site lacks. If that had just these rows without a currency, it is given in their place
     */
    Publication versionOf(Collection<Part> parts, Optional<DataVersion> missed) throws IOException {
        List<Part> labelled = new ArrayList<>();
        for (Part part : parts) {
            labelled.add(part.withUnits(of(part)));
        }
        Publication stated = Publication.of(labelled, settings.siteSecret());
        Publication unstated =
                Publication.of(parts.stream().map(this::withoutCurrency).toList(), settings.siteSecret());
        return missed.map(lost -> lost.afterErasures(0)).equals(Optional.of(unstated.version())) ? unstated : stated;
    }

    private Part withoutCurrency(Part part) {
        Map<String, String> units = new HashMap<>(part.currencies());
        units.remove(Currencies.OTHER_COLUMNS, settings.currency());
        return part.withUnits(units);
    }

    /** Its columns of numbers, but for empty ones, which have not yet shown that they are no dates. */
    Set<String> numbersIn(Part part) {
        SegmentedTable table = directory.table(part.table());
        List<Column> columns = table.schema().columns();
        return IntStream.range(0, columns.size())
                .filter(at -> columns.get(at).kind() == Column.Kind.NUMBER && !isEmpty(table, at))
                .mapToObj(at -> columns.get(at).name())
                .collect(Collectors.toSet());
    }

    private static boolean isEmpty(SegmentedTable table, int column) {
        return table.statistics(column).nonFinite() == table.rows();
    }

    /**
     * The units of the served rows and the added ones together.
     *
     * @param otherwise what the owner can do in place of an append
     * @throws ImportException if a column would be in two
     */
    Map<String, String> afterAppend(Part served, Part added, String otherwise) throws IOException {
        Map<String, String> units = filledFrom(served, added);
        NavigableMap<Integer, String> conflicts = Currencies.conflicts(
                directory.table(served.table()).schema(),
                List.of(new Currencies("the site", filledFrom(added, served)), new Currencies("the new rows", units)));
        if (!conflicts.isEmpty()) {
            throw new ImportException(
                    "%s. Convert the new rows and name their unit under \"units\" in %s.format.json or, to change the dataset's unit, %s"
                            .formatted(conflicts.firstEntry().getValue(), served.dataset(), otherwise));
        }
        return units;
    }

    /** A column that is empty, and names no unit, has the other part's. */
    private Map<String, String> filledFrom(Part other, Part part) throws IOException {
        SegmentedTable table = directory.table(part.table());
        Schema schema = table.schema();
        Map<String, String> theirs = of(other);
        Map<String, String> units = new HashMap<>(of(part));
        for (int at = 0; at < schema.size(); at++) {
            String column = schema.columns().get(at).name();
            String unit = theirs.getOrDefault(column, Currencies.NO_AMOUNT);
            if (!unit.equals(Currencies.NO_AMOUNT) && isEmpty(table, at)) {
                units.merge(column, unit, (own, _) -> own.equals(Currencies.NO_AMOUNT) ? unit : own);
            }
        }
        return units;
    }
}
