package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.protocol.disk.Durable;

/**
 * The state disk's copy of what rule 7 remembers of tables that are no longer served: their lists and their fingerprints. Nothing else could
 * give those again if the mark disk were lost or old.
 */
record RememberedTables(Path folder, VersionArchive archive) {
    RememberedTables(StoreSettings settings, VersionArchive archive) {
        this(settings.folder().resolve("remembered"), archive);
    }

    /** Gives each disk the files that only the other has, and deletes those of tables that are forgotten. Reads no file that both have. */
    void keepUpWith(List<SegmentList> served) throws IOException {
        Set<Segment> withCells = new HashSet<>();
        served.forEach(list -> withCells.addAll(list.segments()));
        Set<Path> wanted = new HashSet<>();
        for (Publication.Part part : archive.history()) {
            if (Files.exists(archive.waiver(part.table()))) {
                continue; // Its owner has given it up, as to erase a borrower.
            }
            mendList(part.table());
            SegmentList list = archive.listOf(part.table()).orElse(SegmentList.EMPTY);
            if (!served.contains(list)) {
                wanted.add(share(
                        archive.list(part.table()),
                        file -> SegmentList.read(file, part.table()).isPresent()));
            }
            for (Segment segment : list.segments()) {
                if (!withCells.contains(segment)) {
                    wanted.add(share(
                            archive.fingerprints(segment.id()),
                            file -> VersionArchive.areFingerprintsOf(segment, file)));
                }
            }
        }
        OrphanedFiles.delete(folder, wanted);
    }

    void mendLists() throws IOException {
        for (Publication.Part part : archive.history()) {
            if (Files.notExists(archive.waiver(part.table()))) {
                mendList(part.table());
            }
        }
    }

    void mendList(TableId table) throws IOException {
        mend(archive.list(table), file -> SegmentList.read(file, table).isPresent());
    }

    /** @return whether the archive has sound fingerprints of the segment by now */
    boolean mendFingerprints(Segment segment) throws IOException {
        return mend(archive.fingerprints(segment.id()), file -> VersionArchive.areFingerprintsOf(segment, file));
    }

    private boolean mend(Path archived, Predicate<Path> isSound) throws IOException {
        if (isSound.test(archived)) {
            return true;
        } else if (!isSound.test(twinOf(archived))) {
            return false;
        }
        Durable.copy(twinOf(archived), archived);
        return isSound.test(archived);
    }

    private Path share(Path archived, Predicate<Path> isSound) throws IOException {
        Path twin = twinOf(archived);
        if (Files.notExists(archived)) {
            mend(archived, isSound);
        } else if (Files.notExists(twin) && isSound.test(archived)) {
            Durable.createFolder(folder);
            Durable.copy(archived, twin);
        }
        return twin;
    }

    private Path twinOf(Path archived) {
        return folder.resolve(archived.getFileName());
    }
}
