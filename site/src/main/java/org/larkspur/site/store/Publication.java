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
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/** One version: the table of each dataset. */
public record Publication(DataVersion version, List<Part> parts) {
    /**
     * @param schema the archive's name for the schema by which it was imported; empty for rows from a program
     * @param currencies the units of its columns, as {@link UnitsRule} reads them
     * @param alias what stands for the table in a version's name, if not its own name: a migrated table keeps its versions so
     * @param history the text of its {@link RowHistory}; empty until it is published, or if none was recorded
     * @param people what the site has counted of its rows' borrowers, and whether it belongs to a link
     * @param asOf the day that its owner has stated for its rows, in ISO 8601, or empty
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

            @JsonInclude(JsonInclude.Include.NON_EMPTY) String asOf) {
        public Part {
            currencies = Collections.unmodifiableMap(new TreeMap<>(currencies));
        }

        public Part(DatasetName dataset, TableId table, String schema, Map<String, String> currencies) {
            this(dataset, table, schema, currencies, "", "", People.UNCOUNTED, "");
        }

        /** Only the currencies, the alias, the history, the people and the date may be left out. */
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
                    json.path("asOf").asText());
        }

        /** With the alias that the dataset's same table has among those parts. */
        Part namedAsIn(List<Part> known) {
            return known.stream()
                    .filter(part -> part.dataset.equals(dataset) && part.table.equals(table))
                    .findFirst()
                    .map(part -> new Part(dataset, table, schema, currencies, part.alias, history, people, asOf))
                    .orElse(this);
        }

        Part with(RowHistory rows) {
            return new Part(dataset, table, schema, currencies, alias, rows.text(), people, asOf);
        }

        Part withUnits(Map<String, String> units) {
            return new Part(dataset, table, schema, units, alias, history, people, asOf);
        }

        Part with(People counted) {
            return new Part(dataset, table, schema, currencies, alias, history, counted, asOf);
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
                    day.map(LocalDate::toString).orElse(""));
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
}
