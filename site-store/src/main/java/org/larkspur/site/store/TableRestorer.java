package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.site.store.Publication.Part;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each segment and each list is on the state disk and in the archive. This makes either copy again from the other. */
final class TableRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(TableRestorer.class);

    private final TableDirectory directory;
    private final VersionArchive archive;
    private final TableImporter importer;
    private final Secret keySecret;

    private final Set<SegmentId> withoutCopy = ConcurrentHashMap.newKeySet();
    private int segmentToScrub;
    private int blockToScrub;
    /** A large segment's footer takes megabytes, so it is read once in a round. */
    private Optional<TableCopy> halfScrubbed = Optional.empty();

    TableRestorer(TableDirectory directory, VersionArchive archive, TableImporter importer, Secret keySecret) {
        this.directory = directory;
        this.archive = archive;
        this.importer = importer;
        this.keySecret = keySecret;
    }

    /** Returns once the archive has a copy of these tables on disk. What they share with served ones is left to the scrub. */
    void keepCopies(List<Part> delivered, List<Part> served) throws IOException {
        Set<Segment> scrubbed = Set.copyOf(copiedSegments(served));
        Set<SegmentId> lacking = ConcurrentHashMap.newKeySet();
        InParallel.each(copiedSegments(delivered), segment -> {
            SegmentId id = segment.id();
            if (!(scrubbed.contains(segment) ? Files.exists(archive.copyOf(id)) : archive.holds(id))) {
                lacking.add(id);
            }
        });
        archive.requireRoom(lacking.stream()
                .mapToLong(id -> directory.find(id).orElseThrow().size())
                .sum());
        InParallel.each(lacking, id -> archive.keepCopy(id, directory.pathOf(id)));
        archive.sync();
        for (Part part : delivered) {
            mendSchema(part);
        }
    }

    /** Whether the segment's fingerprints are sound, after writing them again from its rows if need be. */
    boolean hasFingerprints(Segment segment) throws IOException {
        if (archive.holdsFingerprints(segment)) {
            return true;
        }
        boolean mended = mendsFingerprints(segment, archive.copyOf(segment.id()))
                || mendsFingerprints(segment, directory.pathOf(segment.id()));
        if (mended) {
            LOG.warn("{} did not match its table, and has been written again", archive.fingerprints(segment.id()));
        }
        return mended;
    }

    /** The files of fingerprints, checked, of segments that are on the state disk. */
    List<Path> fingerprintsOf(List<Segment> segments, DatasetName dataset) throws IOException {
        for (Segment segment : segments) {
            if (!hasFingerprints(segment)) {
                throw noSoundCopy(dataset);
            }
        }
        return archive.fingerprints(segments);
    }

    private static ImportException noSoundCopy(DatasetName dataset) {
        return new ImportException("dataset '%s' has no sound copy in state_dir or in mark_dir".formatted(dataset));
    }

    /**
     * Lets a start pass over all but the first few bytes of these tables. A segment whose other files must be made again from it is read in any case.
     */
    void leaveUnread(List<Part> parts, StartChecks checks) {
        Set<SegmentId> seen = new HashSet<>(checks.suspects());
        long left = checks.bytes();
        for (Part part : parts) {
            for (Segment segment :
                    listOf(part.table()).orElse(SegmentList.EMPTY).segments()) {
                if (seen.add(segment.id())) {
                    left -= directory.pathOf(segment.id()).toFile().length();
                    if (left < 0
                            && Files.exists(archive.fingerprints(segment.id()))
                            && (!part.needsCopy() || copyOf(segment).isPresent())) {
                        directory.mapUnread(segment.id());
                    }
                }
            }
        }
    }

    /** The disk may have no room for a segment beside its damaged self. One without a sound copy is left alone. */
    void makeRoom(TableId table) throws IOException {
        InParallel.each(listOf(table).orElse(SegmentList.EMPTY).segments(), segment -> {
            Optional<Path> damaged = directory.damaged(segment.id());
            if (damaged.isPresent()) {
                LOG.warn("{} is damaged, and will be rebuilt", damaged.get());
                if (archive.holds(segment.id())) {
                    Files.write(damaged.get(), new byte[0]);
                }
            }
        });
    }

    /** From whichever disk has it. */
    Optional<SegmentList> listOf(TableId table) {
        return directory.listOf(table).or(() -> archive.listOf(table));
    }

    List<SegmentList> rememberedLists(DatasetName dataset) throws IOException {
        return archive.history().stream()
                .filter(part -> part.dataset().equals(dataset))
                .flatMap(part -> listOf(part.table()).stream())
                .toList();
    }

    /**
     * Puts the publication's tables on the state disk, and their fingerprints in the archive.
     *
     * @param spares a folder whose files are imported for a table of which both copies are lost
     * @throws ImportException if nothing gives one of the tables
     */
    void restore(Publication publication, Optional<Path> spares) throws IOException {
        for (Part part : publication.parts()) {
            boolean lost = !restores(part);
            if (lost) {
                if (spares.isPresent()) {
                    importer.salvage(spares.get(), part, listOf(part.table()).orElse(SegmentList.EMPTY));
                }
                if (!restores(part)) {
                    throw noSoundCopy(part.dataset());
                }
            }
            mendLists(part);
            InParallel.each(copiedSegments(List.of(part)), segment -> {
                if (lost ? !archive.holds(segment.id()) : copyOf(segment).isEmpty()) {
                    mendCopy(segment);
                }
            });
        }
        for (Part side : publication.parts().stream().flatMap(Part::sideParts).toList()) {
            if (restores(side)) {
                mendLists(side);
            } else {
                LOG.warn("A record of how '{}' has changed is lost, so it counts for less cover", side.dataset());
            }
        }
    }

    private boolean restores(Part part) throws IOException {
        Optional<SegmentList> list = listOf(part.table());
        if (list.isEmpty()
                || !rewrite(list.get().segments().stream()
                        .distinct()
                        .filter(segment -> !isWhole(segment))
                        .toList())) {
            return false;
        }
        directory.keep(list.get());
        return true;
    }

    /** Checks about that many bytes of the archive's copies, and their fingerprints, going on from the last call, and mends what it finds. */
    void scrubCopies(List<Part> parts, long budget) {
        List<Segment> copied = copiedSegments(parts);
        long left = budget;
        for (int visited = 0; left > 0 && visited < copied.size(); visited++) {
            if (segmentToScrub >= copied.size()) {
                segmentToScrub = 0;
                parts.forEach(this::mendLists);
            }
            left -= scrub(copied.get(segmentToScrub), left);
        }
    }

    /** @return the bytes that were checked */
    private long scrub(Segment segment, long budget) {
        Optional<TableCopy> copy = halfScrubbed
                .filter(known -> known.footer().id().equals(segment.id()))
                .or(() -> copyOf(segment));
        TableFile original = directory.find(segment.id()).orElseThrow();
        int blocks = original.footer().blocks().count();
        long blockBytes = Math.ceilDiv(original.size() + segment.rows() * Fingerprints.ROW_BYTES, blocks);
        int from = Math.min(blockToScrub, blocks);
        int to = from + (int) Math.min(blocks - from, Math.ceilDiv(budget, blockBytes));
        if (copy.isEmpty() || !copy.get().matches(from, to)) {
            mendCopy(segment);
            to = blocks;
        }
        if (to == blocks) {
            scrubFingerprints(segment);
            segmentToScrub++;
        }
        halfScrubbed = to < blocks ? copy : Optional.empty();
        blockToScrub = to < blocks ? to : 0;
        return (to - from) * blockBytes;
    }

    private void scrubFingerprints(Segment segment) {
        try {
            if (!hasFingerprints(segment)) {
                throw new IOException("its segment has no sound copy");
            }
        } catch (IOException e) {
            LOG.error("{} is damaged for now: {}", archive.fingerprints(segment.id()), e.toString());
        }
    }

    private List<Segment> copiedSegments(List<Part> parts) {
        return parts.stream()
                .filter(Part::needsCopy)
                .flatMap(part -> directory.listOf(part.table()).orElseThrow().segments().stream())
                .distinct()
                .toList();
    }

    private Optional<TableCopy> copyOf(Segment segment) {
        return TableCopy.at(archive.copyOf(segment.id()), segment.id());
    }

    /** A mark disk that is full is no reason to stop serving. The next scrub tries again. */
    private void mendCopy(Segment segment) {
        SegmentId id = segment.id();
        try {
            archive.keepCopy(id, directory.pathOf(id));
            archive.sync();
            withoutCopy.remove(id);
            LOG.warn("{} was missing or damaged, and has been written again", archive.copyOf(id));
        } catch (IOException e) {
            if (withoutCopy.add(id)) {
                LOG.error("{} has only one copy for now: {}", directory.pathOf(id), e.toString());
            }
        }
    }

    private void mendLists(Part part) {
        try {
            SegmentList list = directory.listOf(part.table()).orElseThrow();
            directory.keep(list);
            archive.keep(list);
            mendSchema(part);
        } catch (IOException e) {
            LOG.error(
                    "The schema or the list of the segments of '{}' has only one copy for now: {}",
                    part.dataset(),
                    e.toString());
        }
    }

    void mendSchema(Part part) throws IOException {
        archive.mendSchema(part.schema(), directory.schema(part.schema()));
    }

    private boolean isWhole(Segment segment) {
        return directory.find(segment.id()).isPresent() && Files.exists(archive.fingerprints(segment.id()));
    }

    /**
     * Writing the rows again, where a copy of the file might do, gives the fingerprints too, and follows a new secret.
     *
     * @return whether each had a sound copy; if not, nothing has changed
     */
    private boolean rewrite(List<Segment> segments) throws IOException {
        if (segments.isEmpty()) {
            return true;
        }
        TableDraft draft = directory.newDraft();
        try {
            for (Segment segment : segments) {
                if (!drafts(segment, archive.copyOf(segment.id()), draft)
                        && !drafts(segment, directory.pathOf(segment.id()), draft)) {
                    return false;
                }
            }
            importer.install(draft, segments);
            return true;
        } finally {
            draft.delete();
        }
    }

    private boolean mendsFingerprints(Segment segment, Path copy) throws IOException {
        try (TableFile file = mapIfSound(segment, copy)) {
            if (file == null) {
                return false;
            }
            TableDraft draft = directory.newDraft();
            try {
                Fingerprints.write(new StoredRows(List.of(file)), draft.fingerprints(segment.id()));
                archive.keepFingerprints(segment, draft.fingerprints(segment.id()));
                archive.sync();
                return true;
            } finally {
                draft.delete();
            }
        }
    }

    private static TableFile mapIfSound(Segment segment, Path copy) {
        return TableCopy.isSound(copy, segment.id()) ? TableFile.map(copy).orElse(null) : null;
    }

    private boolean drafts(Segment segment, Path copy, TableDraft draft) throws IOException {
        try (TableFile file = mapIfSound(segment, copy)) {
            return file != null
                    && TableWriter.writeSegment(new StoredRows(List.of(file)), draft, keySecret)
                            .equals(segment);
        }
    }
}
