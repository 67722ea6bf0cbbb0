package org.larkspur.site.store;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SourceFiles;
import org.larkspur.site.source.StrayFiles;
import org.larkspur.site.store.Publication.Part;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site's versions: publishing them, pinning them, rebuilding them after a loss, and letting them go. */
public final class SiteStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStore.class);

    public static final String APPEND_FLAG = "--append";

    private final StoreSettings settings;

    private final TableDirectory directory;
    private final VersionArchive archive;
    private final TableImporter importer;
    private final TableRestorer restorer;
    private final TableAppender appender;
    private final Snapshots snapshots;
    private final Versions versions = new Versions();

    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    /** Held by whoever changes the disks. Pinning never takes it. */
    private final ReentrantLock disks = new ReentrantLock();

    private volatile Optional<DataVersion> knownToLeaders = Optional.empty();
    /** They stay until a first version is served, so that a start that is refused is refused again. */
    private List<SegmentList> unlisted = List.of();

    private boolean historyLags;
    private boolean untidy;
    private boolean closed;

    private interface Delivery {
        List<Part> to(TableImporter importer) throws IOException;
    }

    /**
     * Comes back with what was last published, whatever the state disk holds, or fails. The first time, publishes the
     * folder. Later the folder is read only for a table of which both copies are lost, and must give the very same rows.
     */
    public static SiteStore open(StoreSettings settings, Path firstVersion) throws IOException {
        return open(settings, importer -> importer.first(firstVersion), Optional.of(firstVersion));
    }

    /** The same, for rows that come from a program. They cannot be rebuilt if the state disk is lost. */
    public static SiteStore open(StoreSettings settings, Map<DatasetName, RowSource> firstVersion) throws IOException {
        return open(settings, importer -> importer.fromMemory(firstVersion), Optional.empty());
    }

    private static SiteStore open(StoreSettings settings, Delivery firstVersion, Optional<Path> spares)
            throws IOException {
        SiteStore store = new SiteStore(settings);
        try {
            List<Publication> recorded = store.archive.publications();
            if (recorded.isEmpty()) {
                store.archive.requireUnused();
                store.publishFirst(firstVersion);
            } else {
                store.recover(store.archive.verified(recorded, settings.siteSecret()), spares);
            }
            return store;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    public static boolean hasPublished(Path archiveFolder) {
        return !Files.notExists(archiveFolder.resolve(VersionArchive.INDEX));
    }

    /** How many tables a site remembers having published, without opening its store. */
    public static long tablesPublished(Path archiveFolder) throws IOException {
        Path history = archiveFolder.resolve(VersionArchive.HISTORY);
        return Files.notExists(history)
                ? 0
                : JsonFile.read(history, ObjectNode.class).path("tables").size();
    }

    private SiteStore(StoreSettings settings) throws IOException {
        this.settings = settings;

        this.directory = new TableDirectory(settings.folder(), settings.keyDigestSecret());
        this.archive = new VersionArchive(settings.archiveFolder());
        this.importer = new TableImporter(directory, archive, settings.keyDigestSecret());
        this.restorer = new TableRestorer(directory, archive, importer, settings.keyDigestSecret());
        this.appender = new TableAppender(directory, archive, importer, restorer, settings.keyDigestSecret());
        this.snapshots = new Snapshots(settings, directory);
    }

    /** For what it announces. To read its blocks, pin it. */
    public Snapshot current() {
        return versions.current();
    }

    public Pin pinCurrent() {
        return versions.pinCurrent();
    }

    /** Empty if the site does not hold that version. */
    public Optional<Pin> pin(DataVersion version) {
        return versions.pin(version);
    }

    /** The digest of the keys of a range of a pinned table's rows. It must not leave: the range may be a single row. */
    public KeyDigest keysOf(DataVersion version, DatasetName dataset, long firstRow, long rows) throws IOException {
        Part part = versions.publications().stream()
                .filter(publication -> publication.version().equals(version))
                .flatMap(publication -> publication.part(dataset).stream())
                .findAny()
                .orElseThrow();
        List<Segment> segments = directory.listOf(part.table()).orElseThrow().segments();
        return Fingerprints.digest(
                archive.fingerprints(segments), firstRow, rows, new KeyTally(settings.keyDigestSecret()));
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

    public void keepOldVersions(int count) {
        versions.keep(count);
    }

    public List<DataVersion> versions() {
        return versions.publications().stream().map(Publication::version).toList();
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
        return publishFolder(folder, drops, false);
    }

    /** Adds the rows of all of a folder's datasets to those that are served, or of none. To repeat it changes nothing. */
    public Published append(Path folder) throws IOException {
        return publishFolder(folder, DroppedRows.REFUSE, true);
    }

    private Published publishFolder(Path folder, DroppedRows drops, boolean append) throws IOException {
        disks.lock();
        try {
            Publication served = versions.publications().getLast();
            Set<DatasetName> delivered = SourceFiles.in(folder).keySet();
            List<String> strays =
                    StrayFiles.in(folder, delivered, current().tables().keySet());
            archive.requireSchemas(served, delivered, folder);
            List<DatasetChange> changes =
                    publish(importer -> append ? appender.append(folder, served) : importer.next(folder), drops);
            return Published.of(current().version(), changes, delivered, strays, append);
        } finally {
            disks.unlock();
        }
    }

    public DataVersion publish(Map<DatasetName, RowSource> datasets) throws IOException {
        disks.lock();
        try {
            publish(importer -> importer.fromMemory(datasets), DroppedRows.ALLOW);
            return current().version();
        } finally {
            disks.unlock();
        }
    }

    /** A leader says that the ledger has this version's announcement. Waits for no disk. */
    public void recordedByALeader(DataVersion version) {
        knownToLeaders = Optional.of(version);
    }

    /**
     * Whether a dataset was added that a leader may not know of. A job waits only for the sites that are known to hold its
     * datasets, so it could run without this one.
     */
    public boolean hasUnconfirmedDatasets() {
        disks.lock();
        try {
            noteConfirmation();
            return archive.hasUnconfirmedDatasets();
        } finally {
            disks.unlock();
        }
    }

    /**
     * False once a table has been tampered with or has failed a checksum. The store must then be opened anew, which
     * rebuilds the table. Cheap enough to ask before every release.
     */
    public boolean intact() {
        return directory.checks().intact();
    }

    /** Deletes the versions that nothing pins, and checks the next few bytes of the rest. Waits for no publisher. */
    public void upkeep(long scrubBytes) {
        if (!disks.tryLock()) {
            return;
        }
        try {
            if (!closed && intact()) {
                untidy |= versions.retireUnpinned();
                tidy();
                noteConfirmation();
                directory.unmapDropped();
                directory.checks().scrub(scrubBytes);
                restorer.scrubCopies(versions.parts(), scrubBytes);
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

    private void publishFirst(Delivery delivery) throws IOException {
        UnlistedTables earlier = UnlistedTables.in(settings.folder(), directory, archive);
        unlisted = earlier.lists();
        publish(_ -> earlier.requireMostRowsKept(delivery.to(importer), directory), DroppedRows.ALLOW);
    }

    private List<DatasetChange> publish(Delivery delivery, DroppedRows drops) throws IOException {
        disks.lock();
        try {
            if (closed) {
                throw new IOException("the site is stopping");
            }
            List<Publication> served = versions.publications();
            if (historyLags) {
                archive.remember(served.getLast());
            }
            Publisher.Ready ready = new Publisher(settings, directory, archive, restorer)
                    .prepare(versions, delivery.to(importer), drops);
            Publication next = ready.publication();
            if (!served.isEmpty()
                    && !hasUnconfirmedDatasets()
                    && next.parts().size() > served.getLast().parts().size()) {
                archive.noteUnconfirmedDatasets();
            }
            commit(next, Duration.ZERO, !served.isEmpty());
            listeners.forEach(Runnable::run);
            return ready.changes();
        } finally {
            untidy = !closed;
            tidy();
            disks.unlock();
        }
    }

    private void recover(List<Publication> recorded, Optional<Path> spares) throws IOException {
        for (Publication version : recorded) {
            for (Part part : version.parts()) {
                restorer.makeRoom(part.table());
            }
        }
        Publication last = recorded.getLast();
        try {
            restorer.restore(last, spares);
        } catch (ImportException e) {
            throw archive.cannotRebuild(last.version(), e);
        }
        recorded.subList(0, recorded.size() - 1).forEach(this::recoverOld);
        commit(Publication.of(last.parts(), settings.siteSecret()), settings.grace(), false);
        untidy = true;
        tidy();
    }

    private void recoverOld(Publication old) {
        try {
            if (Publication.of(old.parts(), settings.siteSecret()).equals(old)) {
                restorer.restore(old, Optional.empty());
                versions.makeCurrent(old, snapshots.of(old, versions), settings.grace());
            } else {
                LOG.warn("Version {} is gone: the site has another secret", old.version());
            }
        } catch (IOException e) {
            LOG.warn("Version {} is gone: {}", old.version(), e.getMessage());
        }
    }

    /**
     * The history follows the list, so that it never names what was not published. The next start or publication completes it.
     *
     * @param serving whether another version is current. A start would serve this one, so it then stands unless it is off the list again
     */
    private void commit(Publication next, Duration grace, boolean serving) throws IOException {
        Snapshot snapshot = snapshots.of(next, versions);
        List<Publication> all = new ArrayList<>(versions.publications());
        all.removeIf(known -> known.version().equals(next.version()));
        all.add(next);
        archive.record(all);
        try {
            archive.remember(next);
            historyLags = false;
        } catch (IOException e) {
            if (!serving || takesBackTheList()) {
                throw e;
            }
            LOG.warn("Version {} stands, though the history lacks it for now: {}", next.version(), e.toString());
            historyLags = true;
        }
        versions.makeCurrent(next, snapshot, grace);
        LOG.info("Serving version {}", next.version());
        snapshot.tables().forEach((dataset, table) -> LOG.info("Dataset '{}' has {} rows", dataset, table.rows()));
    }

    private void noteConfirmation() {
        try {
            if (archive.hasUnconfirmedDatasets()
                    && knownToLeaders.equals(Optional.of(current().version()))) {
                archive.confirmDatasets();
            }
        } catch (IOException e) {
            LOG.warn("Could not yet note that a leader knows the site's datasets: {}", e.toString());
        }
    }

    private boolean takesBackTheList() throws IOException {
        try {
            archive.record(versions.publications());
            return true;
        } catch (IOException _) {
            return archive.publications().equals(versions.publications());
        }
    }

    /** The list is rewritten before anything is deleted, so that it never names a table that is gone. */
    private void tidy() {
        if (!untidy) {
            return;
        }
        try {
            List<Publication> served = versions.publications();
            List<Part> parts = versions.parts();
            List<SegmentList> lists = parts.stream()
                    .map(part -> directory.listOf(part.table()).orElseThrow())
                    .toList();
            if (!archive.publications().equals(served)) {
                archive.record(served);
            }
            directory.keepOnly(served.isEmpty() ? unlisted : lists);
            archive.keepOnly(parts, lists);
            untidy = false;
        } catch (IOException e) {
            LOG.warn("Could not yet delete what no version needs: {}", e.toString());
        }
    }
}
