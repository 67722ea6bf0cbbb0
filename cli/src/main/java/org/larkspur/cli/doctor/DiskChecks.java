package org.larkspur.cli.doctor;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.larkspur.algebra.ByteSize;

/** Whether a node's folders can take what it will write. They need not exist yet. */
final class DiskChecks {
    private static final long LEAST_FREE_BYTES = 1L << 30;

    private DiskChecks() {}

    /** @param expectedBytes about how much is to be written there */
    static Finding room(String subject, Path folder, long expectedBytes) {
        return Finding.of(subject, () -> {
            Path existing = nearestExisting(folder);
            if (!Files.isDirectory(existing) || !Files.isWritable(existing)) {
                return Finding.failed(subject, existing + " is not a folder that this user can write to");
            }
            long free = Files.getFileStore(existing).getUsableSpace();
            long wanted = expectedBytes + LEAST_FREE_BYTES;
            String detail = folder + " has " + new ByteSize(free) + " free";
            return free < wanted
                    ? Finding.warning(subject, detail + ", and should have " + new ByteSize(wanted))
                    : Finding.ok(subject, detail);
        });
    }

    /** For what must outlive the loss of the other folder's disk. */
    static Finding apart(String subject, Path folder, Path other) {
        Finding room = room(subject, folder, 0);
        return room.verdict() != Finding.Verdict.OK
                ? room
                : Finding.of(
                        subject,
                        () -> Files.getFileStore(nearestExisting(folder))
                                        .equals(Files.getFileStore(nearestExisting(other)))
                                ? Finding.warning(
                                        subject, "shares a disk with " + other + ", and would be lost with it")
                                : room);
    }

    /** A link to a disk that is not mounted exists, and so may a folder that this user cannot look into. */
    private static Path nearestExisting(Path folder) {
        Path path = folder.toAbsolutePath();
        while (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
            path = path.getParent();
        }
        return path;
    }
}
