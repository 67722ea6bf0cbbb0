package org.larkspur.site.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Covers.Cover;

/** One version: the table of each dataset. */
public record Publication(DataVersion version, List<Part> parts) {
    /**
     * @param schema the archive's name for the schema by which it was imported; empty for rows from a program
     * @param currencies the units of its columns, as {@link UnitsRule} reads them
     * @param alias what stands for the table in a version's name, if not its own name: a migrated table keeps its versions so
     * @param history the text of its {@link RowHistory}; empty until it is published, or if none was recorded
     * @param people what the site has counted of its rows' borrowers, and whether it belongs to a link
     * @param asOf the day that its owner has stated for its rows, in ISO 8601, or empty
     * @param covers which of its views this version answers, and the tables that go with them
     */
    public record Part(
            DatasetName dataset,
            TableId table,
            String schema,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> currencies,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String alias,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String history,

            @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = People.Uncounted.class)
            People people,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) String asOf,

            @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = Covers.Absent.class)
            Covers covers) {
        public Part {
            currencies = Collections.unmodifiableMap(new TreeMap<>(currencies));
        }

        public Part(DatasetName dataset, TableId table, String schema, Map<String, String> currencies) {
            this(dataset, table, schema, currencies, "", "", People.UNCOUNTED, "", Covers.NONE);
        }

        /** All but the dataset, the table and the schema may be left out. */
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        public static Part read(JsonNode json) {
            return new Part(
                    new DatasetName(json.requiredAt("/dataset/name").asText()),
                    new TableId(json.requiredAt("/table/hex").asText()),
                    json.required("schema").asText(),
                    json.path("currencies").properties().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey,
                                    column -> column.getValue().asText())),
                    json.path("alias").asText(),
                    json.path("history").asText(),
                    People.read(json.path("people")),
                    json.path("asOf").asText(),
                    Covers.read(json.path("covers")));
        }

        /** With the alias that the dataset's same table has among those parts. */
        Part namedAsIn(List<Part> known) {
            return known.stream()
                    .filter(part -> part.dataset.equals(dataset) && part.table.equals(table))
                    .findFirst()
                    .map(part ->
                            new Part(dataset, table, schema, currencies, part.alias, history, people, asOf, covers))
                    .orElse(this);
        }

        Part with(RowHistory rows) {
            return with(rows.text(), Covers.NONE);
        }

        Part with(String rows, Covers ofViews) {
            return new Part(dataset, table, schema, currencies, alias, rows, people, asOf, ofViews);
        }

        /** @param views with the whole book's among them */
        Part withCovers(String classes, Map<String, Cover> views) {
            Cover whole = views.get(Changes.WHOLE);
            Map<String, Cover> own = new TreeMap<>(views);
            own.values().removeIf(cover -> cover.equals(whole) && cover.lack().isEmpty());
            if (!whole.withHistory("").equals(Cover.PLAIN)) {
                own.put(Changes.WHOLE, whole.withHistory(""));
            }
            return with(whole.history(), new Covers(classes, own));
        }

        Part withBeside(List<String> tables) {
            return with(history, new Covers(covers.classes(), covers.views(), tables));
        }

        Cover coverOf(String view) {
            Cover whole = covers.views().getOrDefault(Changes.WHOLE, Cover.PLAIN);
            return view.equals(Changes.WHOLE) || !covers.views().containsKey(view)
                    ? whole.withHistory(history)
                    : covers.views().get(view);
        }

        Optional<String> lackOf(String view) {
            return Optional.of(coverOf(view).lack()).filter(lack -> !lack.isEmpty());
        }

        /** By an erasure that had too little cover. */
        boolean isClosed() {
            return lackOf(Changes.WHOLE).isPresent();
        }

        /** Its classes and its copies of changed rows, to be stored as it is. */
        Stream<Part> sideParts() {
            return covers.tables().map(side -> new Part(dataset, side, schema, Map.of()));
        }

        Part withUnits(Map<String, String> units) {
            return new Part(dataset, table, schema, units, alias, history, people, asOf, covers);
        }

        Part with(People counted) {
            return new Part(dataset, table, schema, currencies, alias, history, counted, asOf, covers);
        }

        Part dated(Optional<LocalDate> day) {
            return new Part(
                    dataset,
                    table,
                    schema,
                    currencies,
                    alias,
                    history,
                    people,
                    day.map(LocalDate::toString).orElse(""),
                    covers);
        }

        Optional<LocalDate> date() {
            return Optional.of(asOf).filter(day -> !day.isEmpty()).map(LocalDate::parse);
        }

        /** A program can give its rows again, and they may be too many to hold twice. */
        boolean needsCopy() {
            return !schema.isEmpty();
        }
    }

    /** The same content always gets the same name. Without the secret, the name says nothing about the content. */
    public static Publication of(Collection<Part> parts, Secret siteSecret) throws IOException {
        List<Part> sorted =
                parts.stream().sorted(Comparator.comparing(Part::dataset)).toList();
        String content = sorted.stream()
                .map(part -> part.dataset() + "="
                        + (part.alias().isEmpty() ? part.table().hex() : part.alias())
                        + (part.currencies().isEmpty() ? "" : part.currencies())
                        + part.people().link().map(People.Link::text).orElse(""))
                .collect(Collectors.joining(" ", "version ", ""));
        return new Publication(new DataVersion(HexFormat.of().formatHex(siteSecret.derive(content), 0, 12)), sorted);
    }

    Publication afterErasures(long count) {
        return new Publication(version.afterErasures(count), parts);
    }

    /** Those that its owner has delivered, without the tables that the site has made for links. */
    List<Part> ownParts() {
        return parts.stream().filter(part -> part.people().link().isEmpty()).toList();
    }

    /** Of the datasets that have one. */
    Map<DatasetName, Freshness> dates() {
        Map<DatasetName, Freshness> dates = new TreeMap<>();
        parts.forEach(part ->
                part.date().ifPresent(day -> dates.put(part.dataset(), new Freshness(Map.of(Freshness.ALL, day)))));
        return dates;
    }

    Optional<Part> part(DatasetName dataset) {
        return parts.stream().filter(part -> part.dataset().equals(dataset)).findAny();
    }

    /** The datasets that have the same keys as this one, and itself. */
    List<Part> beside(Part part, TableDirectory directory) {
        KeyDigest keys = directory.table(part.table()).keys();
        return parts.stream()
                .filter(other -> directory.table(other.table()).keys().equals(keys))
                .toList();
    }

    /** The views that it does not answer. */
    Set<String> waitingViews() {
        return parts.stream().flatMap(part -> part.covers.waiting().stream()).collect(Collectors.toSet());
    }

    /** Those that it serves of a view that waits. */
    ServedCuts cutsOf(String view) {
        return parts.stream()
                .filter(part -> part.covers.views().containsKey(view))
                .map(part -> part.coverOf(view).cuts())
                .findFirst()
                .orElse(ServedCuts.NONE);
    }

    /** Whether it answers every cohort that the other does. */
    boolean answersAllOf(Publication other) {
        return waitingViews().stream()
                .allMatch(view ->
                        other.waitingViews().contains(view) && cutsOf(view).containAll(other.cutsOf(view)));
    }

    /** Those that are not lost. */
    List<Part> sideParts(TableDirectory directory) {
        return parts.stream()
                .flatMap(Part::sideParts)
                .filter(side -> SideTables.find(side.table, directory).isPresent())
                .toList();
    }

    Publication withoutCovers() {
        return new Publication(
                version, parts.stream().map(part -> part.with("", Covers.NONE)).toList());
    }

    /** Of two publications of the same version. */
    boolean hasCoversOf(Publication other) {
        return parts.stream()
                .allMatch(part -> other.part(part.dataset)
                        .filter(own -> own.history.equals(part.history)
                                && own.covers.views().equals(part.covers.views()))
                        .isPresent());
    }
}
