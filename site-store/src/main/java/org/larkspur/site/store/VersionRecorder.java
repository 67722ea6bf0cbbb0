package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.VersionRecord.Waiting;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the versions that are served in step with the list of them on disk. One thread at a time may use it. */
final class VersionRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStore.class);

    private final StoreSettings settings;
    private final TableDirectory directory;
    private final VersionArchive archive;
    private final TableRestorer restorer;
    private final Versions versions;
    private final VersionFiles files;
    private final MissedPublication missed;
    private final Snapshots snapshots;

    private List<SegmentList> unlisted = List.of();
    private boolean untidy;

    VersionRecorder(
            StoreSettings settings,
            TableDirectory directory,
            VersionArchive archive,
            TableRestorer restorer,
            Versions versions,
            VersionFiles files,
            MissedPublication missed) {
        this.settings = settings;
        this.directory = directory;
        this.archive = archive;
        this.restorer = restorer;
        this.versions = versions;
        this.files = files;
        this.missed = missed;
        this.snapshots = new Snapshots(settings, directory, restorer);
    }

    /** These tables stay until a first version is served, so that a start that is refused is refused again. */
    void spareUntilServing(List<SegmentList> tables) {
        unlisted = tables;
    }

    /** Serves the recorded versions again. Only the last must come back, and one that waits. */
    void recover(List<Publication> recorded, Optional<Path> spares, StartChecks checks) throws IOException {
        List<Waiting> waiting = files.record().waiting();
        List<Publication> stored = new ArrayList<>(recorded);
        waiting.forEach(later -> stored.add(later.publication()));
        restorer.leaveUnread(
                stored.reversed().stream()
                        .flatMap(version -> version.parts().stream())
                        .toList(),
                checks);
        for (Publication version : stored) {
            for (Part part : version.parts()) {
                restorer.makeRoom(part.table());
            }
        }
        Publication last = recorded.getLast();
        for (Publication needed : stored.subList(recorded.size() - 1, stored.size())) {
            try {
                restorer.restore(needed, spares);
            } catch (ImportException e) {
                throw archive.cannotRebuild(needed.version(), e);
            }
        }
        recorded.subList(0, recorded.size() - 1).forEach(this::recoverOld);
        if (!directory.checks().intact()) {
            // An old version must not be given up for a block that its other copy can mend.
            throw new IOException("a table in %s is damaged".formatted(settings.folder()));
        }
        versions.retire(files.record().retired());
        serve(Publication.of(last.parts(), settings.siteSecret()), waiting, settings.grace(), files::update);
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

    /** Serves a new publication, once it is on the disks. */
    void commit(Publication next) throws IOException {
        serve(next, List.of(), Duration.ZERO, files::publish);
    }

    /** Stores it in the place of any other that waits. It takes a number, so that a disk which lacks it is known to be old. */
    void hold(Publication next, String lack) throws IOException {
        serve(versions.publications().getLast(), List.of(new Waiting(next, lack)), Duration.ZERO, files::publish);
        LOG.info("Version {} is stored, and waits: {}", next.version(), lack);
    }

    /** One write makes it current and leaves no list that names an earlier table, so a start after a crash deletes them too. */
    void commitAlone(Publication next) throws IOException {
        serve(next, List.of(), Duration.ZERO, record -> {
            directory.spared().release();
            files.publish(record.listing(List.of(next), List.of()).withTables(next.parts()));
        });
    }

    private interface Write {
        void of(VersionRecord record) throws IOException;
    }

    private void serve(Publication next, List<Waiting> later, Duration grace, Write write) throws IOException {
        Snapshot snapshot = snapshots.of(next, versions);
        List<Publication> all = new ArrayList<>(versions.publications());
        all.removeIf(known -> known.version().equals(next.version()));
        all.add(next);
        write.of(files.record().missing(missed.get()).serving(all, later, snapshot, schemasOf(next, later)));
        versions.makeCurrent(next, snapshot, later, grace, files.record().latest());
        if (missed.complaint().isEmpty()) {
            LOG.info("Serving version {}", next.version());
            snapshot.tables().forEach((dataset, table) -> LOG.info("Dataset '{}' has {} rows", dataset, table.rows()));
        }
    }

    /** The hash is made once, since a later release may write the same schema in other words. */
    private String schemasOf(Publication next, List<Waiting> later) throws IOException {
        VersionRecord record = files.record();
        return record.endsWith(next, later) && !record.latest().schemas().isEmpty()
                ? record.latest().schemas()
                : archive.hashOfSchemas(
                        next,
                        later.stream().map(own -> own.publication().version()).toList(),
                        settings.siteSecret());
    }

    /** @return whether the site has caught up with a publication that it had missed, and so has a new number to announce */
    boolean catchUp() {
        try {
            missed.settle();
        } catch (IOException e) {
            LOG.warn("Could not yet write down which publication the site lacks: {}", e.toString());
        }
        long before = versions.numbered().publication().number();
        versions.renumber(files.record().latest());
        return versions.numbered().publication().number() != before;
    }

    /**
     * Deletes what no version needs, if something has changed or the last try failed. The list is rewritten first, so that it never
     * names a table that is gone.
     */
    void tidy(boolean changed) {
        untidy |= changed;
        if (!untidy) {
            return;
        }
        try {
            if (missed.get().isPresent()) {
                TableDirectory.deleteDrafts(settings.folder());
                return;
            }
            List<Publication> served = versions.publications();
            List<Part> parts = versions.parts(directory);
            List<SegmentList> lists = parts.stream()
                    .map(part -> directory.listOf(part.table()).orElseThrow())
                    .toList();
            VersionRecord listed = files.record().listing(served, versions.retired());
            if (!listed.equals(files.record())) {
                files.update(listed);
            }
            directory.keepOnly(parts, served.isEmpty() ? unlisted : lists);
            archive.keepOnly(parts, lists);
            if (!served.isEmpty()) {
                new RememberedTables(settings, archive).keepUpWith(lists);
            }
            untidy = false;
        } catch (IOException e) {
            LOG.warn("Could not yet delete what no version needs: {}", e.toString());
        }
    }
}
