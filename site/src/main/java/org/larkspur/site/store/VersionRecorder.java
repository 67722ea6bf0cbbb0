package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.store.Publication.Part;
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
    private final Snapshots snapshots;

    private List<SegmentList> unlisted = List.of();
    private boolean historyLags;
    private boolean untidy;

    VersionRecorder(
            StoreSettings settings,
            TableDirectory directory,
            VersionArchive archive,
            TableRestorer restorer,
            Versions versions) {
        this.settings = settings;
        this.directory = directory;
        this.archive = archive;
        this.restorer = restorer;
        this.versions = versions;
        this.snapshots = new Snapshots(settings, directory, restorer);
    }

    /** These tables stay until a first version is served, so that a start that is refused is refused again. */
    void spareUntilServing(List<SegmentList> tables) {
        unlisted = tables;
    }

    void completeHistory() throws IOException {
        if (historyLags) {
            archive.remember(versions.publications().getLast());
        }
    }

    /** Serves the recorded versions again. Only the last must come back. */
    void recover(List<Publication> recorded, Optional<Path> spares) throws IOException {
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
        tidy(true);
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
    void commit(Publication next, Duration grace, boolean serving) throws IOException {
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

    private boolean takesBackTheList() throws IOException {
        try {
            archive.record(versions.publications());
            return true;
        } catch (IOException _) {
            return archive.publications().equals(versions.publications());
        }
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
