package org.larkspur.site.store;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.site.store.VersionRecord.Waiting;

/** The versions that jobs can pin, oldest first. No call waits for a disk. */
final class Versions {
    private final SequencedMap<DataVersion, Served> served = new LinkedHashMap<>();
    private List<Waiting> waiting = List.of();
    private int kept;
    private NumberedVersion number = VersionRecord.EMPTY.latest();

    /** The current version, and the number of its publication. */
    record Numbered(Snapshot snapshot, NumberedVersion publication) {}

    private static final class Served {
        private Publication publication;
        private Snapshot snapshot;
        private long keptUntilNanos;
        private int pins;
        private boolean retired;

        Served(Publication publication, Snapshot snapshot, Duration grace) {
            this.publication = publication;
            this.snapshot = snapshot;
            this.keptUntilNanos = System.nanoTime() + grace.toNanos();
        }

        boolean isUnused() {
            return pins == 0 && System.nanoTime() - keptUntilNanos >= 0;
        }
    }

    /** A version that is served already keeps its pins, and takes the new schemas and covers. */
    synchronized void makeCurrent(Publication publication, Snapshot snapshot, Duration grace) {
        Served known = served.get(publication.version());
        Served next = known == null ? new Served(publication, snapshot, grace) : known;
        next.snapshot = next.publication.hasCoversOf(publication) ? next.snapshot : snapshot;
        next.publication = publication;
        next.retired = false;
        served.putLast(publication.version(), next);
    }

    synchronized void makeCurrent(
            Publication publication, Snapshot snapshot, List<Waiting> later, Duration grace, NumberedVersion asNumber) {
        makeCurrent(publication, snapshot, grace);
        waiting = later;
        number = asNumber;
    }

    synchronized void renumber(NumberedVersion current) {
        number = current;
    }

    synchronized Numbered numbered() {
        return new Numbered(current(), number);
    }

    synchronized Snapshot current() {
        return served.lastEntry().getValue().snapshot;
    }

    /** Also before the first is served. */
    synchronized DataVersion currentName() {
        return served.isEmpty() ? number.version() : served.lastEntry().getKey();
    }

    synchronized List<Publication> publications() {
        return served.values().stream().map(version -> version.publication).toList();
    }

    synchronized Optional<Waiting> waiting() {
        return waiting.stream().findAny();
    }

    /** The latest that the owner has published, served or not. */
    synchronized Publication stored() {
        return waiting().map(Waiting::publication).orElse(served.lastEntry().getValue().publication);
    }

    /** All the tables that must stay on disk. */
    List<Publication.Part> parts(TableDirectory directory) {
        return Stream.concat(publications().stream(), waiting().stream().map(Waiting::publication))
                .flatMap(version -> Stream.concat(version.parts().stream(), version.sideParts(directory).stream()))
                .distinct()
                .toList();
    }

    /** Those on which a new job may begin. */
    synchronized Answering answering() {
        return new Answering(served.values().stream()
                .filter(version -> !version.retired)
                .map(version -> version.publication)
                .toList());
    }

    /** The current one first. */
    List<DataVersion> inService() {
        return answering().inService().reversed().stream()
                .map(Publication::version)
                .toList();
    }

    /** Forgets all but the current one, whatever pins them, and serves these before it. */
    synchronized void replaceEarlier(SequencedMap<Publication, Snapshot> earlier) {
        Served current = served.lastEntry().getValue();
        served.clear();
        earlier.forEach((version, rows) -> served.put(version.version(), new Served(version, rows, Duration.ZERO)));
        served.put(current.publication.version(), current);
    }

    synchronized Pin pinCurrent() {
        return pin(served.lastEntry().getValue(), current());
    }

    synchronized Optional<Pin> pin(DataVersion version) {
        return Optional.ofNullable(served.get(version.whole()))
                .flatMap(whole -> whole.snapshot.narrowedAs(version).map(snapshot -> pin(whole, snapshot)));
    }

    synchronized boolean isPinned(DataVersion version) {
        return served.containsKey(version.whole()) && served.get(version.whole()).pins > 0;
    }

    synchronized void endGrace() {
        long now = System.nanoTime();
        served.values().forEach(version -> version.keptUntilNanos = now);
    }

    /** All that answered beside so many of the latest old versions stay although nothing pins them, so that their jobs can be repeated. */
    synchronized void keep(int count) {
        kept = count;
    }

    /** How many stay for that reason alone. */
    synchronized int merelyKept() {
        return (int) served.sequencedValues().reversed().stream()
                .skip(1)
                .limit(kept)
                .filter(Served::isUnused)
                .count();
    }

    /**
     * Retires for good the versions beyond those that are kept, and drops the retired ones that nothing pins.
     *
     * @return whether anything has changed
     */
    synchronized boolean retireOld() {
        List<DataVersion> before = retired();
        List<Publication> live = answering().held();
        Set<DataVersion> needed = new HashSet<>();
        for (int end = live.size(); end > 0 && live.size() - end <= kept; end--) {
            new Answering(live.subList(0, end)).inService().forEach(version -> needed.add(version.version()));
        }
        retire(served.keySet().stream()
                .filter(version -> !needed.contains(version))
                .toList());
        boolean dropped = served.values().removeIf(version -> version.retired && version.isUnused());
        return dropped || !retired().equals(before);
    }

    synchronized void retire(List<DataVersion> old) {
        served.forEach((name, version) -> version.retired |= old.contains(name));
    }

    synchronized List<DataVersion> retired() {
        return served.keySet().stream().filter(name -> served.get(name).retired).toList();
    }

    private Pin pin(Served version, Snapshot snapshot) {
        version.pins++;
        return new Pin(snapshot, () -> unpin(version));
    }

    private synchronized void unpin(Served version) {
        version.pins--;
    }
}
