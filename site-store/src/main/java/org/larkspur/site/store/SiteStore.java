package org.larkspur.site.store;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.ingest.StrayFiles;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.protocol.codec.PublicationState;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.PublishRequest.Mode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site's versions: publishing them, pinning them, rebuilding them after a loss, and letting them go. */
public final class SiteStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStore.class);

    public static final String APPEND_FLAG = "--append";

    private final StoreSettings settings;

    private final StartChecks checks;
    private final TableDirectory directory;
    private final VersionFiles files;
    private final MissedPublication missed;
    private final VersionArchive archive;
    private final TableImporter importer;
    private final TableRestorer restorer;
    private final TableAppender appender;
    private final VersionRecorder recorder;
    private final Publisher publisher;
    private final Linking linking;
    private final Versions versions = new Versions();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    /** Held by whoever changes the disks. Pinning never takes it. */
    private final ReentrantLock disks = new ReentrantLock();

    private volatile Consumer<Runnable> onErase = Runnable::run;

    private final LedgerConfirmations ledger = new LedgerConfirmations();
    private boolean closed;

    /** What the site announces. */
    public record Current(Snapshot snapshot, PublicationState publication) {}

    private record Outcome(Publisher.Ready ready, DataVersion served, List<ViewState> views) {
        Published report(Map<DatasetName, Long> read, List<String> strays, PublishRequest request) {
            return Published.of(ready, served, views, read, strays, request);
        }
    }

    private interface Delivery {
        List<Part> to(SiteStore store) throws IOException;
    }

    /**
     * Comes back with what was last published, whatever the state disk holds, or fails. The first time, publishes the
     * folder. Later the folder is read only for a table of which both copies are lost, and must give the very same rows.
     */
    public static SiteStore open(StoreSettings settings, Path firstVersion) throws IOException {
        return open(settings, firstVersion, List.of(), StartChecks.USUAL);
    }

    /** @param unlisted tables of other formats. A first version is checked against them, as against the store's own */
    public static SiteStore open(
            StoreSettings settings, Path firstVersion, List<UnlistedTable> unlisted, StartChecks checks)
            throws IOException {
        return open(settings, store -> store.importFirst(firstVersion), Optional.of(firstVersion), unlisted, checks);
    }

    /** The same, for rows that come from a program. They cannot be rebuilt if the state disk is lost. */
    public static SiteStore open(StoreSettings settings, Map<DatasetName, RowSource> firstVersion) throws IOException {
        return open(
                settings,
                store -> store.importer.fromMemory(firstVersion),
                Optional.empty(),
                List.of(),
                StartChecks.USUAL);
    }

    private static SiteStore open(
            StoreSettings settings,
            Delivery firstVersion,
            Optional<Path> spares,
            List<UnlistedTable> unlisted,
            StartChecks checks)
            throws IOException {
        SiteStore store = new SiteStore(settings, checks);
        try {
            if (!store.recover(spares)) {
                store.publishFirst(firstVersion, unlisted);
            }
            store.behind().ifPresent(LOG::error);
            return store;
        } catch (IOException | RuntimeException e) {
            boolean metDamage = !store.intact() && !checks.coverAll();
            StartChecks next = store.checksForNextStart();
            store.close();
            if (metDamage) {
                return open(settings, firstVersion, spares, unlisted, next);
            }
            throw e;
        }
    }

    /** @return false if the site is new, or starts anew and its state disk does not have all that it last published */
    private boolean recover(Optional<Path> spares) throws IOException {
        boolean anew = !hasPublished(settings.archiveFolder());
        List<Publication> recorded = archive.publications();
        if (recorded.isEmpty() && !anew) {
            throw archive.noSoundList();
        }
        files.setRivalsAside();
        if (!files.wasOnStateDisk()) {
            directory.spareAllBut(archive.history(), restorer::listOf);
        }
        files.seen().forEach(missed::compareWith);
        if (!anew || (!recorded.isEmpty() && behind().isEmpty())) {
            try {
                recorder.recover(recorded, spares, checks);
                recorder.catchUp();
                recorder.tidy(true);
                return true;
            } catch (ImportException e) {
                if (!anew) {
                    throw e;
                }
                LOG.warn("state_dir does not have all of the last version, so source_dir is imported");
            }
        }
        files.forget();
        files.seen().forEach(missed::compareWith);
        return false;
    }

    public static boolean hasPublished(Path archiveFolder) {
        return !Stream.of(VersionFiles.LIST, VersionFiles.HISTORY)
                .map(archiveFolder::resolve)
                .allMatch(Files::notExists);
    }

    /** Frees the room that an import took when the site was killed. */
    public static void deleteDrafts(StoreSettings settings) throws IOException {
        TableDirectory.deleteDrafts(settings.folder());
    }

    /** How many tables a site remembers having published, without opening its store. */
    public static long tablesPublished(Path archiveFolder) throws IOException {
        Path history = archiveFolder.resolve(VersionFiles.HISTORY);
        return Files.notExists(history)
                ? 0
                : JsonFile.read(history, ObjectNode.class).path("tables").size();
    }

    private SiteStore(StoreSettings settings, StartChecks checks) throws IOException {
        this.checks = checks;
        this.settings = settings;

        this.directory = new TableDirectory(settings.folder(), settings.keyDigestSecret());
        this.files = new VersionFiles(settings);
        this.missed = new MissedPublication(files, settings.archiveFolder());
        this.archive = new VersionArchive(settings.archiveFolder(), files);
        this.importer = new TableImporter(directory, archive, settings);
        this.restorer = new TableRestorer(directory, archive, importer, settings.keyDigestSecret());
        this.publisher = new Publisher(settings, directory, archive, restorer, importer, new LendersTerms(settings));
        this.linking = new Linking(publisher, importer, versions, this::publishLinks, ledger::announce);
        this.appender = new TableAppender(directory, archive, importer, restorer, settings.keyDigestSecret());
        this.recorder = new VersionRecorder(settings, directory, archive, restorer, versions, files, missed);
    }

    public Linking linking() {
        return linking;
    }

    private void publishLinks(Linking.Tables tables, Erasure erasure) throws IOException {
        publish(
                _ -> {
                    if (versions.waiting().isPresent()) {
                        throw new ImportException("a publication waits, so no link can be made. Publish again first");
                    }
                    return tables.make();
                },
                _ -> {},
                false,
                erasure);
    }

    /** For what it announces. To read its blocks, pin it. */
    public Snapshot current() {
        return versions.current();
    }

    /** On the state disk. */
    public Path folder() {
        return settings.folder();
    }

    /** For files that are made from that version's rows, and can be made again. An erasure deletes them. */
    public Path derivedFrom(DataVersion version) {
        return new DerivedFiles(settings).of(version);
    }

    public Pin pinCurrent() {
        return versions.pinCurrent();
    }

    /**
     * The newest version that meets all these demands, and has these datasets as the current one describes them. Otherwise the
     * current one, whose checks then refuse the job.
     *
     * @param views is asked only if any view waits
     */
    public Pin pinAnswering(Function<Snapshot, Set<WantedView>> views, Set<DatasetName> datasets) {
        Pin current = pinCurrent();
        Answering answering = versions.answering();
        if (answering.held().getLast().waitingViews().isEmpty()) {
            return current;
        }
        try (current) {
            Snapshot now = current.snapshot();
            Optional<Pin> older =
                    answering.on(datasets).newestFor(views.apply(now)).flatMap(own -> pin(own.version()));
            if (older.isPresent() && older.get().snapshot().describesAs(now, datasets)) {
                return older.get();
            }
            older.ifPresent(Pin::close);
            return pinCurrent();
        }
    }

    /** Empty if the site does not hold that version. */
    public Optional<Pin> pin(DataVersion version) {
        return versions.pin(version);
    }

    public boolean isPinned(DataVersion version) {
        return versions.isPinned(version);
    }

    /** The digest of the keys of a range of a pinned table's rows. It must not leave: the range may be a single row. */
    public KeyDigest keysOf(DataVersion version, DatasetName dataset, long firstRow, long rows) throws IOException {
        Part part = versions.publications().stream()
                .filter(publication -> publication.version().equals(version.whole()))
                .flatMap(publication -> publication.part(dataset).stream())
                .findAny()
                .orElseThrow();
        List<Segment> segments = directory.listOf(part.table()).orElseThrow().segments();
        long start = 0;
        for (Segment segment : segments) {
            if (start < firstRow + rows && start + segment.rows() > firstRow && !archive.holdsFingerprints(segment)) {
                disks.lock();
                try {
                    restorer.fingerprintsOf(List.of(segment), dataset);
                } finally {
                    disks.unlock();
                }
            }
            start += segment.rows();
        }
        return Fingerprints.digest(
                archive.fingerprints(segments), firstRow, rows, new KeyTally(settings.keyDigestSecret()));
    }

    /** Those that a pinned version's schema declares. */
    public Map<String, Double> fillsOf(DataVersion version, DatasetName dataset) {
        Optional<Part> part = versions.publications().stream()
                .filter(publication -> publication.version().equals(version.whole()))
                .flatMap(publication -> publication.part(dataset).stream())
                .findAny();
        try {
            return part.isEmpty()
                    ? Map.of()
                    : SchemaFile.read(archive.schema(part.get().schema()), SchemaFile.NONE)
                            .fills();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A restart forgets the pins, so old versions are kept for a while. This says that all the pins are back. */
    public void endGrace() {
        versions.endGrace();
    }

    /** The current one, and those that jobs may still be using. */
    public int versionsHeld() {
        return versions.publications().size() - versionsKept();
    }

    /** The others, which only a repeat would use. */
    public int versionsKept() {
        return versions.merelyKept();
    }

    /** Whether it has ever been older than the versions that are kept. It stays only for the jobs that are running on it. */
    public boolean isRetired(DataVersion version) {
        return versions.retired().contains(version.whole());
    }

    public void keepOldVersions(int count) {
        versions.keep(count);
    }

    /** Those that answer some view, the current one first. */
    public List<DataVersion> inService() {
        return versions.inService();
    }

    public List<DataVersion> versions() {
        return versions.publications().stream().map(Publication::version).toList();
    }

    /** That version's datasets of which the owner's latest publication, served or waiting, has other rows. */
    public List<DatasetName> supersededIn(DataVersion version) {
        Publication latest = versions.stored();
        return versions.publications().stream()
                .filter(held -> held.version().equals(version.whole()))
                .flatMap(held -> held.ownParts().stream())
                .filter(part -> latest.part(part.dataset())
                        .filter(own -> !own.table().equals(part.table()))
                        .isPresent())
                .map(Part::dataset)
                .toList();
    }

    /** The days that the owner has stated for that version's datasets and, if it is the current one, for their views. */
    public Map<DatasetName, Freshness> freshnessOf(DataVersion version) {
        Snapshot current = current();
        Answering answering = versions.answering();
        if (current.version().equals(version.whole())
                && answering.held().getLast().version().equals(version.whole())) {
            return ViewState.datesOf(
                    ViewState.allOf(
                            answering, Optional.empty(), settings.declared().get(), current.holdings()),
                    versions.inService().stream()
                            .filter(own -> !own.equals(current.version()))
                            .toList());
        }
        return versions.publications().stream()
                .filter(own -> own.version().equals(version.whole()))
                .findAny()
                .map(Publication::dates)
                .orElse(Map.of());
    }

    /** @param guard is given what forgets the earlier versions. It runs that, and ends the jobs that were using them */
    public void onErase(Consumer<Runnable> guard) {
        onErase = guard;
    }

    /** The listener runs on the publisher's thread, once the new version is current. */
    public void onPublish(Runnable listener) {
        listeners.add(listener);
    }

    /** Publishes all of a folder's datasets or none. Datasets that it lacks carry over. Running jobs notice nothing. */
    public DataVersion publish(Path folder) throws IOException {
        return publishAndReport(folder, DroppedRows.REFUSE).version();
    }

    /** The same, with what became of each dataset. */
    public Published publishAndReport(Path folder, DroppedRows drops) throws IOException {
        return publish(PublishRequest.of(folder, drops == DroppedRows.ALLOW ? Mode.REPLACE_WITH_DROPS : Mode.REPLACE));
    }

    /** Adds the rows of all of a folder's datasets to those that are served, or of none. To repeat it changes nothing. */
    public Published append(Path folder) throws IOException {
        return publish(PublishRequest.of(folder, Mode.APPEND));
    }

    public Published publish(PublishRequest request) throws IOException {
        return request.folder().isPresent() ? publishFolder(request.folder().get(), request) : redate(request);
    }

    private Published redate(PublishRequest request) throws IOException {
        disks.lock();
        try {
            Publication stored = versions.stored();
            List<Part> parts = new DateRule(request, stored).dated(stored.ownParts());
            return publish(_ -> parts, _ -> {}, request.dryRun(), Erasure.NONE).report(Map.of(), List.of(), request);
        } finally {
            disks.unlock();
        }
    }

    private Published publishFolder(Path folder, PublishRequest request) throws IOException {
        boolean append = request.mode() == Mode.APPEND;
        DroppedRows drops = request.mode().drops();
        SourceStamps stamps = SourceStamps.of(folder);
        disks.lock();
        try {
            Publication served = versions.stored();
            Map<DatasetName, Path> sources = SourceFiles.in(folder);
            Set<DatasetName> delivered = sources.keySet();
            List<String> strays = StrayFiles.in(
                    folder,
                    delivered,
                    served.ownParts().stream().map(Part::dataset).collect(Collectors.toSet()));
            for (Part part : served.parts()) {
                restorer.mendSchema(part);
            }
            archive.requireSchemas(served, delivered, folder);
            if (append) {
                appender.requireAppendable(sources, served);
            }
            new TotalsRule(settings, Map.of()).requireStated(sources);
            Map<DatasetName, Long> read = new HashMap<>();
            Delivery delivery = _ -> {
                List<Part> parts = stamps.requireUnchanged(
                        append ? importer.first(folder, Set.of()) : importer.next(folder, drops));
                parts.forEach(part ->
                        read.put(part.dataset(), directory.table(part.table()).rows()));
                return new DateRule(request, served).dated(append ? appender.append(sources, parts, served) : parts);
            };
            return publish(
                            delivery,
                            found -> drops.check(found, folder),
                            request.dryRun(),
                            request.mode() == Mode.ERASE ? new Erasure(delivered, Optional.empty()) : Erasure.NONE)
                    .report(read, strays, request);
        } finally {
            disks.unlock();
        }
    }

    public DataVersion publish(Map<DatasetName, RowSource> datasets) throws IOException {
        return publish(datasets, Erasure.NONE);
    }

    /** The same, and the rows that they lack go from every earlier version too. */
    public DataVersion erase(Map<DatasetName, RowSource> datasets) throws IOException {
        return publish(datasets, new Erasure(datasets.keySet(), Optional.empty()));
    }

    private DataVersion publish(Map<DatasetName, RowSource> datasets, Erasure erasure) throws IOException {
        disks.lock();
        try {
            publish(_ -> importer.fromMemory(datasets), _ -> {}, false, erasure);
            return current().version();
        } finally {
            disks.unlock();
        }
    }

    public LedgerConfirmations ledger() {
        return ledger;
    }

    public Current toAnnounce() {
        return ledger.describe(versions);
    }

    /** Takes note of a publication that the ledger has. Waits for no publisher. */
    public void compareWith(NumberedVersion recorded) {
        if (missed.compareWith(recorded)) {
            behind().ifPresent(LOG::error);
            if (disks.tryLock()) {
                try {
                    catchUp();
                } finally {
                    disks.unlock();
                }
            }
        }
    }

    /** If the site lacks rows that it has published: which, and what to do. It must then serve nothing. */
    public Optional<String> behind() {
        return missed.complaint();
    }

    /**
     * False once a table has been tampered with or has failed a checksum. The store must then be opened anew, which
     * rebuilds the table. Cheap enough to ask before every release.
     */
    public boolean intact() {
        return directory.checks().intact();
    }

    /** What the next start must read to find the damage that this one has met. Ask before the store is closed. */
    public StartChecks checksForNextStart() {
        return checks.after(directory.checks().suspects());
    }

    /** Deletes the versions that nothing pins, and checks the next few bytes of the rest. Waits for no publisher. */
    public void upkeep(long scrubBytes) {
        if (!disks.tryLock()) {
            return;
        }
        try {
            if (!closed && intact()) {
                catchUp();
                if (behind().isEmpty()) {
                    files.mend();
                    boolean released = ledger.has(files.record().latest().number())
                            && directory.spared().release();
                    recorder.tidy(versions.retireOld() || released);
                }
                directory.unmapDropped();
                directory.checks().scrub(scrubBytes);
                restorer.scrubCopies(versions.parts(directory), scrubBytes);
            }
        } finally {
            disks.unlock();
        }
    }

    /** Unmaps every table, so the scan must have stopped. */
    @Override
    public void close() {

        disks.lock();
        try {
            closed = true;
            directory.close();
        } finally {
            disks.unlock();
        }
    }

    private List<Part> importFirst(Path folder) throws IOException {
        Map<DatasetName, Path> sources = SourceFiles.in(folder);
        Map<String, Long> lost = missed.get().map(NumberedVersion::rows).orElse(Map.of());
        TotalsRule rule = new TotalsRule(settings, lost);
        rule.requireStated(sources);
        List<Part> parts = importer.first(folder, lost.keySet());
        rule.requireRemembered(sources, parts, directory);
        return parts;
    }

    private void publishFirst(Delivery delivery, List<UnlistedTable> unlisted) throws IOException {
        UnlistedTables earlier = UnlistedTables.in(settings.folder(), directory, archive, unlisted);
        recorder.spareUntilServing(earlier.lists());
        publish(_ -> earlier.requireMostRowsKept(delivery.to(this), directory), _ -> {}, false, Erasure.NONE);
    }

    private Outcome publish(Delivery delivery, Publisher.LossCheck drops, boolean dryRun, Erasure erasure)
            throws IOException {
        disks.lock();
        try {
            if (closed) {
                throw new IOException("the site is stopping");
            }
            List<Publication> served = versions.publications();
            Publisher.Ready ready = publisher.prepare(
                    versions,
                    linking.completed(delivery.to(this), erasure),
                    missed.get().map(NumberedVersion::version),
                    drops,
                    erasure);
            Outcome outcome = outcomeOf(ready);
            if (dryRun) {
                return outcome;
            }
            if (!served.isEmpty() && (ready.lack().isEmpty() || ready.erasure().isAny())) {
                catchUp();
                // A site that is behind talks to no coordinator. It may only publish again what the ledger or its disks
                // have seen.
                Set<String> seen =
                        missed.get().map(lost -> lost.rows().keySet()).orElse(Set.of());
                ledger.propose(ready.held().getLast().ownParts().stream()
                        .map(Part::dataset)
                        .filter(dataset -> served.getLast().part(dataset).isEmpty() && !seen.contains(dataset.name()))
                        .toList());
            }
            if (ready.erasure().isAny()) {
                linking.carryTagsOver(ready.held().getLast());
                recorder.commitErasure(ready, onErase);
            } else if (ready.lack().isPresent()) {
                recorder.hold(ready.publication(), ready.lack().get());
            } else {
                recorder.commit(ready.publication());
            }
            catchUp();
            listeners.forEach(Runnable::run);
            if (ready.erasure().isAny()) {
                recorder.finishErasure();
            }
            return outcome;
        } finally {
            try {
                if (!closed) {
                    ledger.endProposal();
                    recorder.tidy(true);
                    linking.tidy();
                }
            } finally {
                disks.unlock();
            }
        }
    }

    private Outcome outcomeOf(Publisher.Ready ready) {
        List<Publication> held = new ArrayList<>(ready.held());
        held.subList(0, held.size() - 1).removeIf(old -> isRetired(old.version()));
        return new Outcome(
                ready,
                held.getLast().version(),
                settings.needsApprovals().getAsBoolean()
                        ? ViewState.allOf(
                                new Answering(held),
                                ready.lack(),
                                settings.declared().get(),
                                held.getLast().ownParts().stream()
                                        .map(part -> directory
                                                .table(part.table())
                                                .holding(settings.site(), part.dataset(), Map.of()))
                                        .toList())
                        : List.of());
    }

    private void catchUp() {
        if (!closed && recorder.catchUp()) {
            ledger.announce();
        }
    }
}
