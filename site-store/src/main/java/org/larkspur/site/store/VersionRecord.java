package org.larkspur.site.store;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.protocol.codec.NumberedVersion;

/**
 * All that a site knows of what it has published.
 *
 * @param earlier the publications before the latest, each as its version and the hash of its schemas, newest first and without a gap
 * @param missed at most one: a publication that somebody saw and that the site lacks
 * @param lastServed while one is missed, the latest publication from before the site knew of that. It has served none since
 * @param publications those that jobs may still use, oldest first
 * @param tables those that were published lately, served or not, each dataset's latest first
 * @param retired those of the publications on which no new job may begin
 * @param waiting at most one: a later publication, which is stored but not served
 * @param erased by dataset, the site's count of erasures as of the last that reached it
 */
@JsonIgnoreProperties("appended") // A stored list may have hashes of files without keys, which nothing needs.
record VersionRecord(
        NumberedVersion latest,
        List<String> earlier,
        List<NumberedVersion> missed,
        List<NumberedVersion> lastServed,
        List<Publication> publications,
        List<Publication.Part> tables,
        List<DataVersion> retired,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Waiting> waiting,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> erased) {
    /** @param lack why, for the owner */
    record Waiting(Publication publication, String lack) {}

    static final VersionRecord EMPTY = new VersionRecord(
            new NumberedVersion(0, new DataVersion("none"), Map.of()),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of());

    /** Each costs 16 bytes a row. */
    private static final int TABLES_REMEMBERED_PER_DATASET = 12;

    private static final int PUBLICATIONS_REMEMBERED = 1000;

    /** What the ledger has until it has heard a site that numbers its publications. */
    static final long UNNUMBERED = 0;

    VersionRecord {
        lastServed = Objects.requireNonNullElse(lastServed, List.of());
        waiting = Objects.requireNonNullElse(waiting, List.of());
        erased = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(erased, Map.of())));
    }

    /** Whether the latest publication is that one, or came after it. */
    boolean follows(NumberedVersion seen) {
        long back = latest.number() - seen.number();
        if (seen.number() == UNNUMBERED) {
            return publications.stream().anyMatch(own -> own.version().equals(seen.version()))
                    || latestAndEarlier(Long.MAX_VALUE).stream()
                            .anyMatch(own -> own.startsWith(seen.version().name()));
        } else if (back <= 0) {
            return back == 0 && latest.hasContentOf(seen);
        } else if (back > earlier.size()) {
            return true;
        }
        String[] own = (earlier.get((int) back - 1) + " ").split(" ", -1);
        return seen.hasContentOf(new NumberedVersion(seen.number(), new DataVersion(own[0]), Map.of(), own[1]));
    }

    /** The latest publication that jobs may have read. */
    NumberedVersion served() {
        return lastServed.stream().findAny().orElse(latest);
    }

    boolean endsWith(Publication publication, List<Waiting> later) {
        return !publications.isEmpty() && publications.getLast().equals(publication) && waiting.equals(later);
    }

    /** The latest that the owner has published, served or not. */
    Optional<Publication> stored() {
        return Stream.concat(waiting.stream().map(Waiting::publication), publications.reversed().stream())
                .findFirst();
    }

    private List<String> latestAndEarlier(long most) {
        return Stream.concat(Stream.of(latest.version().name() + " " + latest.schemas()), earlier.stream())
                .limit(most)
                .toList();
    }

    /** @param served ends with the snapshot's publication, which takes the next number unless it is current already, with the same schemas and the same one waiting */
    VersionRecord serving(List<Publication> served, List<Waiting> later, Snapshot current, String schemas) {
        boolean same = endsWith(served.getLast(), later);
        List<String> before = same ? earlier : latestAndEarlier(PUBLICATIONS_REMEMBERED);
        NumberedVersion numbered =
                NumberedVersion.of(latest.number() + (same ? 0 : 1), current.version(), schemas, current.holdings());
        return new VersionRecord(numbered, before, missed, lastServed, served, tables, retired, later, erased)
                .remembering(served.getLast());
    }

    /** The same version under a number that follows that publication, and all before it. */
    VersionRecord superseding(NumberedVersion seen) {
        long number = Math.max(latest.number(), seen.number()) + 1;
        // The numbers that it used while it was behind may belong to other publications, which it lacks too.
        List<String> since = new ArrayList<>(latestAndEarlier(number - 1 - seen.number()));
        if (seen.number() == UNNUMBERED) {
            since.add(seen.version().name());
        }
        return new VersionRecord(
                new NumberedVersion(number, latest.version(), latest.rows(), latest.schemas()),
                since,
                List.of(),
                List.of(),
                publications,
                tables,
                retired,
                waiting,
                erased);
    }

    VersionRecord missing(Optional<NumberedVersion> seen) {
        return new VersionRecord(
                latest,
                earlier,
                seen.stream().toList(),
                seen.map(_ -> served()).stream().toList(),
                publications,
                tables,
                retired,
                waiting,
                erased);
    }

    VersionRecord listing(List<Publication> served, List<DataVersion> closed) {
        return new VersionRecord(latest, earlier, missed, lastServed, served, tables, closed, waiting, erased);
    }

    VersionRecord withTables(List<Publication.Part> history) {
        return new VersionRecord(latest, earlier, missed, lastServed, publications, history, retired, waiting, erased);
    }

    /** For a publication that is an erasure in these datasets. */
    VersionRecord erasing(Stream<Publication.Part> reached) {
        Map<String, Long> counts = new HashMap<>(erased);
        reached.forEach(
                part -> counts.put(part.dataset().name(), latest.version().erasures()));
        return new VersionRecord(latest, earlier, missed, lastServed, publications, tables, retired, waiting, counts);
    }

    VersionRecord remembering(Publication publication) {
        List<Publication.Part> history = new ArrayList<>();
        for (Publication.Part part : publication.parts()) {
            history.add(part);
            tables.stream()
                    .filter(old ->
                            old.dataset().equals(part.dataset()) && !old.table().equals(part.table()))
                    .limit(TABLES_REMEMBERED_PER_DATASET - 1)
                    .forEach(history::add);
        }
        tables.stream().filter(old -> publication.part(old.dataset()).isEmpty()).forEach(history::add);
        return withTables(history);
    }
}
