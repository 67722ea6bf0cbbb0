package org.larkspur.site.boundary;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.PrivateFolder;

/**
 * One archive of the log. It is made once, with a marker of which the site keeps a copy among its marks. A folder without
 * that marker, such as the mount point of a disk that is not mounted, is not the archive, and is given nothing.
 */
final class LogArchive {
    static final String MARKER = ".larkspur-archive";

    private final LogFolder folder;
    private final Path marker;
    private final Path markerCopy;

    LogArchive(Path path, Path markFolder) {
        this.folder = new LogFolder(path);
        this.marker = path.resolve(MARKER);
        this.markerCopy = markFolder
                .resolve("log-archives")
                .resolve(
                        Sha256.hex(path.toAbsolutePath().normalize().toString()).substring(0, 16));
    }

    /**
     * Makes the archive, if the site has never had it.
     *
     * @param logIsComplete no segment has left the log yet. Otherwise an empty folder may stand where an archive was
     */
    void establish(boolean logIsComplete) throws IOException {
        if (Files.notExists(markerCopy)) {
            if (Files.notExists(marker)) {
                if (!logIsComplete
                        && (Files.notExists(folder.path()) || folder.files().isEmpty())) {
                    throw new IOException(
                            "%s has none of the segments that have left the log. Mount it or, if it is new, make the empty file %s"
                                    .formatted(folder.path(), marker));
                }
                Durable.createFolder(folder.path());
                Durable.write(marker, (UUID.randomUUID() + "\n").getBytes(US_ASCII));
            }
            Durable.createFolder(markerCopy.getParent());
            Durable.write(markerCopy, Files.readAllBytes(marker));
        }
        requirePresent();
        PrivateFolder.forOwnerAndGroup(folder.path());
    }

    LogFolder folder() {
        return folder;
    }

    void requirePresent() throws IOException {
        if (Files.notExists(marker) || !Arrays.equals(Files.readAllBytes(marker), Files.readAllBytes(markerCopy))) {
            throw new IOException("%s is not the archive that it was. Mount it or, if it was replaced, copy %s to %s"
                    .formatted(folder.path(), markerCopy, marker));
        }
    }

    /** Returns once the segment is on the archive's disk, and has been read back. */
    void store(long firstSeq, byte[] segment) throws IOException {
        requirePresent();
        Path file = folder.compressedFile(firstSeq);
        if (Files.notExists(file)) {
            Durable.write(file, LogFolder.compress(segment));
        }
        Durable.sync(file);
        Durable.sync(folder.path());
        // A log that was restored from a backup may hold the beginning of a segment that is archived in full.
        if (!LogFolder.startsWith(LogFolder.read(file), segment)) {
            throw new IOException(file + " differs from the log's segment of that name");
        }
    }
}
