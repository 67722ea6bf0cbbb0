package org.larkspur.site.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a publication records of one dataset's views, at a site that needs approvals.
 *
 * @param classes names its {@link ClassTable}, or is empty
 * @param views by name, and the {@link #comparisonOf comparisons} of each. A view that is left out has the cover of the whole book
 * @param beside names the dataset's tables that may answer while this one is current: see {@link Answering}. Empty if any may
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Covers(String classes, Map<String, Cover> views, List<String> beside) {
    public static final Covers NONE = new Covers("", Map.of());

    /** The tables that hold copies of changed rows: see {@link Changes}. */
    public enum Copies {
        LEFT,
        BEFORE,
        AFTER,
        /** Like the last two, of a later version in which nothing but flags changed. */
        LATER_BEFORE,
        LATER_AFTER
    }

    /**
     * @param history the text of its {@link RowHistory}. The whole book's is in its {@link Publication.Part}
     * @param lack why the view is not answered from this version, for the owner. Empty if it is
     * @param matured the flags that have changed alone since the last rewrite, each with the table's rows at the last such change
     * @param untouched the view's parts in which no row has ever changed, each as the text of a {@link Changes.Span}
     * @param cuts those that a view serves although it has a lack, or those at which a comparison parts the rows
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public record Cover(
            String history,
            Map<Copies, String> copies,
            String lack,
            Map<String, Long> matured,
            List<String> untouched,

            @JsonInclude(value = JsonInclude.Include.CUSTOM, valueFilter = NoCuts.class)
            ServedCuts cuts) {
        static final Cover PLAIN = new Cover("", Map.of(), "");

        public Cover {
            matured = Collections.unmodifiableMap(new TreeMap<>(matured));
            copies = Collections.unmodifiableMap(new TreeMap<>(copies));
        }

        Cover(String history, Map<Copies, String> copies, String lack) {
            this(history, copies, lack, Map.of(), List.of(), ServedCuts.NONE);
        }

        Cover withHistory(String text) {
            return new Cover(text, copies, lack, matured, untouched, cuts);
        }

        Cover withUntouched(List<String> parts) {
            return new Cover(history, copies, lack, matured, parts, cuts);
        }

        Cover with(ServedCuts served) {
            return new Cover(history, copies, lack, matured, untouched, served);
        }

        static Cover lacking(String lack) {
            return new Cover("", Map.of(), lack);
        }

        Optional<TableId> table(Copies kind) {
            return Optional.ofNullable(copies.get(kind)).map(TableId::new);
        }
    }

    /** Jackson leaves out a value that this equals. */
    static final class Absent {
        @Override
        public boolean equals(Object value) {
            return NONE.equals(value);
        }

        @Override
        public int hashCode() {
            return NONE.hashCode();
        }
    }

    /** Likewise. */
    static final class NoCuts {
        @Override
        public boolean equals(Object value) {
            return ServedCuts.NONE.equals(value);
        }

        @Override
        public int hashCode() {
            return ServedCuts.NONE.hashCode();
        }
    }

    public Covers {
        views = Collections.unmodifiableMap(new TreeMap<>(views));
    }

    Covers(String classes, Map<String, Cover> views) {
        this(classes, views, List.of());
    }

    boolean allowBeside(TableId earlier) {
        return beside.isEmpty() || beside.contains(earlier.hex());
    }

    static Covers read(JsonNode json) {
        Map<String, Cover> views = new TreeMap<>();
        json.path("views").forEachEntry((name, cover) -> {
            Map<Copies, String> copies = new TreeMap<>();
            cover.path("copies").forEachEntry((kind, table) -> copies.put(Copies.valueOf(kind), table.asText()));
            Map<String, Long> matured = new TreeMap<>();
            cover.path("matured").forEachEntry((flag, rows) -> matured.put(flag, rows.asLong()));
            views.put(
                    name,
                    new Cover(
                            cover.path("history").asText(),
                            copies,
                            cover.path("lack").asText(),
                            matured,
                            cover.path("untouched")
                                    .valueStream()
                                    .map(JsonNode::asText)
                                    .toList(),
                            new ServedCuts(numbersIn(cover.at("/cuts/summed")), numbersIn(cover.at("/cuts/counted")))));
        });
        return new Covers(
                json.path("classes").asText(),
                views,
                json.path("beside").valueStream().map(JsonNode::asText).toList());
    }

    private static List<Double> numbersIn(JsonNode list) {
        return list.valueStream().map(JsonNode::asDouble).toList();
    }

    /** Names how a view's rows differ from an earlier version that served some of its cuts. The newest has the number 0. */
    static String comparisonOf(String view, int number) {
        return view + "\n" + number;
    }

    /** Their names. */
    List<String> comparisonsOf(String view) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> comparisonOf(view, number))
                .takeWhile(views::containsKey)
                .toList();
    }

    /** The views that are not answered from this version. */
    Set<String> waiting() {
        return views.keySet().stream()
                .filter(view -> !views.get(view).lack.isEmpty())
                .collect(Collectors.toSet());
    }

    Stream<TableId> tables() {
        return Stream.concat(Stream.of(classes), views.values().stream().flatMap(own -> own.copies.values().stream()))
                .filter(table -> !table.isEmpty())
                .map(TableId::new);
    }
}
