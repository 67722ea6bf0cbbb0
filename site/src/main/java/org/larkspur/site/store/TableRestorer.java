package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.store.Publication.Part;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each table is on the state disk and in the archive. This makes either copy again from the other. */
final class TableRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(TableRestorer.class);

    private final TableDirectory directory;
    private final VersionArchive archive;
    private final TableImporter importer;
    private final Secret keySecret;

    private final Set<TableId> withoutCopy = new HashSet<>();
    private int partToScrub;
    private int blockToScrub;
    /** A large table's footer takes megabytes, so it is read once in a round. */
    private Optional<TableCopy> halfScrubbed = Optional.empty();

    TableRestorer(TableDirectory directory, VersionArchive archive, TableImporter importer, Secret keySecret) {
        this.directory = directory;
        this.archive = archive;
        this.importer = importer;
        this.keySecret = keySecret;
    }

    /** Returns once the archive has a sound copy of a table that is on the state disk. */
    void keepCopy(Part part) throws IOException {
        if (part.needsCopy() && !archive.holds(part.table())) {
            archive.keepCopy(part.table(), directory.pathOf(part.table()));
        }
    }

    /** Rule 7 and the count of dropped rows believe the fingerprints of the tables that the next version replaces. */
    void requireFingerprints(List<Part> served, Publication next) throws IOException {
        for (Part part : served) {
            if (next.parts().stream().noneMatch(kept -> kept.table().equals(part.table()))) {
                if (TableCopy.at(directory.pathOf(part.table()), part.table())
                        .filter(table -> table.gives(archive.fingerprints(part.table()), 0, table.blocks()))
                        .isEmpty()) {
                    mendFingerprints(part);
                }
                archive.sealOf(part.table()).write();
            }
        }
    }

    private void mendFingerprints(Part part) throws IOException {
        if (!rewrite(part)) {
            throw noSoundCopy(part);
        }
        LOG.warn("{} did not match its table, and has been written again", archive.fingerprints(part.table()));
    }

    private static ImportException noSoundCopy(Part part) {
        return new ImportException(
                "dataset '%s' has no sound copy in state_dir or in mark_dir".formatted(part.dataset()));
    }

    /** The disk may have no room for a table beside its damaged self. One without a sound copy is left alone. */
    void makeRoom(TableId table) throws IOException {
        Optional<Path> damaged = directory.damaged(table);
        if (damaged.isPresent()) {
            LOG.warn("{} is damaged, and will be rebuilt", damaged.get());
            if (archive.holds(table)) {
                Files.write(damaged.get(), new byte[0]);
            }
        }
    }

    /**
     * Puts the publication's tables on the state disk, and their fingerprints in the archive.
     *
     * @param spares a folder whose files are imported for a table of which both copies are lost
     * @throws ImportException if nothing gives one of the tables
     */
    void restore(Publication publication, Optional<Path> spares) throws IOException {
        for (Part part : publication.parts()) {
            if (!isWhole(part) && !rewrite(part)) {
                if (spares.isPresent()) {
                    importer.salvage(spares.get(), part);
                }
                if (!isWhole(part)) {
                    throw noSoundCopy(part);
                }
                mendCopy(part);
            } else if (copyOf(part).isEmpty()) {
                mendCopy(part);
            }
        }
    }

    /** Checks about that many bytes of the archive's copies, and their fingerprints, going on from the last call, and mends what it finds. */
    void scrubCopies(List<Part> parts, long budget) {
        List<Part> copied = parts.stream().filter(Part::needsCopy).toList();
        long left = budget;
        for (int visited = 0; left > 0 && visited < copied.size(); visited++) {
            partToScrub %= copied.size();
            left -= scrub(copied.get(partToScrub), left);
        }
    }

    /** @return the bytes that were checked */
    private long scrub(Part part, long budget) {
        Optional<TableCopy> copy = halfScrubbed
                .filter(known -> known.footer().id().equals(part.table()))
                .or(() -> copyOf(part));
        int blocks = copy.map(TableCopy::blocks).orElse(0);
        long blockBytes =
                Table.BLOCK_ROWS * copy.map(found -> found.footer().rowBytes()).orElse(1L);
        int from = Math.min(blockToScrub, blocks);
        int to = from + (int) Math.min(blocks - from, Math.ceilDiv(budget, blockBytes));
        if (copy.isEmpty() || !copy.get().matches(from, to)) {
            mendCopy(part);
        } else if (!copy.get().gives(archive.fingerprints(part.table()), from, to)) {
            try {
                mendFingerprints(part);
            } catch (IOException e) {
                LOG.error("The fingerprints of '{}' are damaged for now: {}", part.dataset(), e.toString());
            }
        }
        halfScrubbed = to < blocks ? copy : Optional.empty();
        blockToScrub = to < blocks ? to : 0;
        partToScrub += to < blocks ? 0 : 1;
        return (to - from) * blockBytes;
    }

    private Optional<TableCopy> copyOf(Part part) {
        return TableCopy.at(archive.copyOf(part.table()), part.table());
    }

    /** A mark disk that is full is no reason to stop serving. The next scrub tries again. */
    private void mendCopy(Part part) {
        if (part.needsCopy()) {
            try {
                archive.keepCopy(part.table(), directory.pathOf(part.table()));
                withoutCopy.remove(part.table());
                LOG.warn("{} was missing or damaged, and has been written again", archive.copyOf(part.table()));
            } catch (IOException e) {
                if (withoutCopy.add(part.table())) {
                    LOG.error("Dataset '{}' has only one copy for now: {}", part.dataset(), e.toString());
                }
            }
        }
    }

    private boolean isWhole(Part part) {
        return directory.find(part.table()).isPresent() && Files.exists(archive.fingerprints(part.table()));
    }

    private boolean rewrite(Part part) throws IOException {
        return rewrite(part, archive.copyOf(part.table())) || rewrite(part, directory.pathOf(part.table()));
    }

    /** Writing the rows again, where a copy of the file might do, gives the fingerprints too, and follows a new secret. */
    private boolean rewrite(Part part, Path file) throws IOException {
        Optional<TableCopy> copy = TableCopy.at(file, part.table());
        if (copy.isEmpty() || !copy.get().matches(0, copy.get().blocks())) {
            return false;
        }
        TableDraft draft = importer.draftOf(part.dataset());
        try {
            boolean same = TableWriter.write(copy.get(), draft, keySecret).equals(part.table());
            if (same) {
                importer.install(draft, part);
            }
            return same;
        } finally {
            draft.delete();
        }
    }
}
