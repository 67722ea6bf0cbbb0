package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
        serve(named(last), waiting, settings.grace(), files::update);
    }

    private Publication named(Publication recorded) throws IOException {
        return Publication.of(recorded.parts(), settings.siteSecret())
                .afterErasures(recorded.version().erasures());
    }

    private void recoverOld(Publication old) {
        try {
            if (named(old).equals(old)) {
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

    /**
     * One write makes it current and leaves no list that names an erased table, so a start after a crash deletes them too.
     *
     * @param guard is given what forgets the earlier versions
     */
    void commitErasure(Publisher.Ready ready, Consumer<Runnable> guard) throws IOException {
        Publication next = ready.held().getLast();
        SequencedMap<Publication, Snapshot> earlier = new LinkedHashMap<>();
        for (Publication version : ready.held().subList(0, ready.held().size() - 1)) {
            earlier.put(version, snapshots.of(version, versions));
        }
        new RememberedTables(settings, archive).mendLists();
        // While a remembered table has no list, all fingerprints would stay, the erased ones too.
        Predicate<Part> isRemembered = part -> next.parts().contains(part)
                || (!ready.erasure().reaches(part)
                        && archive.listOf(part.table()).isPresent());
        serve(next, ready.waiting(), Duration.ZERO, record -> {
            directory.spared().forget();
            files.publish(record.listing(ready.held(), List.of())
                    .withTables(record.tables().stream().filter(isRemembered).toList()));
        });
        guard.accept(() -> versions.replaceEarlier(earlier));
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

    /** Deletes what no version needs, if something has changed or the last try failed. */
    void tidy(boolean changed) {
        untidy |= changed;
        try {
            deleteUnneeded();
        } catch (IOException e) {
            LOG.warn("Could not yet delete what no version needs: {}", e.toString());
        }
    }

    /** The same, for an owner who must not be told that rows are gone while they are not. */
    void finishErasure() throws IOException {
        untidy = true;
        try {
            deleteUnneeded();
        } catch (IOException e) {
            throw new IOException(
                    "no job can read the erased rows any more, but some are still on disk (%s). The site keeps trying to delete them. Mend that, and erase again to confirm it"
                            .formatted(e),
                    e);
        }
    }

    /** The list is rewritten first, so that it never names a table that is gone. */
    private void deleteUnneeded() throws IOException {
        List<Publication> served = versions.publications();
        if (missed.get().isPresent()) {
            if (untidy) {
                TableDirectory.deleteDrafts(settings.folder());
            }
            return;
        }
        if (untidy) {
            List<Part> parts = versions.parts(directory);
            List<SegmentList> lists = parts.stream()
                    .map(part -> directory.listOf(part.table()).orElseThrow())
                    .toList();
            VersionRecord listed = files.record().listing(served, versions.retired());
            if (!listed.equals(files.record())) {
                files.update(listed);
            }
            directory.keepOnly(parts, served.isEmpty() ? unlisted : lists);
            // An old mark disk lacks some lists, and would keep all its fingerprints, erased ones too.
            new RememberedTables(settings, archive).mendLists();
            archive.keepOnly(parts, lists);
            if (!served.isEmpty()) {
                new RememberedTables(settings, archive).keepUpWith(lists);
            }
            untidy = false;
        }
        if (!served.isEmpty()) {
            new DerivedFiles(settings).keepOnly(served.getLast().version());
        }
    }
}
