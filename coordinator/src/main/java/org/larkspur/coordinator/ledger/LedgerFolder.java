package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a ledger keeps what. Most of the names are Ratis's. */
public record LedgerFolder(Path root) {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerFolder.class);
    static final UUID GROUP = UUID.nameUUIDFromBytes("larkspur".getBytes(StandardCharsets.UTF_8));

    /** With less free on its disk, a coordinator does not start. */
    static final long LEAST_ROOM_BYTES = 64 << 20;

    public static LedgerFolder in(Path stateDir) {
        return new LedgerFolder(stateDir.toAbsolutePath().resolve("ledger"));
    }

    Path group() {
        return root.resolve(GROUP.toString());
    }

    /** Says why the next start must replace this ledger. It moves with the ledger that it speaks of. */
    Path verdict() {
        return root.resolve("condemned");
    }

    void condemn(String reason) {
        try {
            Durable.write(verdict(), reason.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.error("{} cannot be written, so the next start will find the same", verdict(), e);
        }
    }

    public Path database() {
        return snapshot().resolve(LedgerDatabase.FILE);
    }

    /** Holds a lone coordinator's second copy of the database and of each file. */
    Path spare() {
        return root.resolve(ResultFiles.SPARE);
    }

    Path spareDatabase() {
        return spare().resolve(LedgerDatabase.FILE);
    }

    public Path files() {
        return root.resolve(ResultFiles.FOLDER);
    }

    /** Holds the files that no job names any more, for as long as a backup may need them. */
    Path expired() {
        return root.resolve("expired");
    }

    long usableBytes() throws IOException {
        return Files.getFileStore(root).getUsableSpace();
    }

    void requireRoomForACopy(long slackBytes) throws IOException {
        if (usableBytes() < Files.size(database()) + slackBytes) {
            throw new IOException("this disk has no room for the copy of " + database() + " that it needs");
        }
    }

    /** The lock that Ratis takes, so that nothing is changed under a coordinator that runs. */
    public Closeable lock() throws IOException {
        FileChannel file = FileChannel.open(
                Durable.createFolder(group()).resolve("in_use.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        try {
            if (file.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            return file;
        } catch (OverlappingFileLockException _) {
            file.close();
            throw new IOException(root + " is in use by another process. Stop that coordinator first");
        }
    }

    /** Renames it to the prefix and the first number that is free. */
    public Path moveAside(String prefix) throws IOException {
        Path aside = freeSibling(prefix);
        Durable.move(root, aside);
        return aside;
    }

    Path freeSibling(String prefix) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> root.resolveSibling(prefix + number))
                .filter(aside -> !Files.exists(aside))
                .findFirst()
                .orElseThrow();
    }

    Path termFile() {
        return log().resolve("raft-meta");
    }

    /** Sets Raft's term, with no vote in it. */
    void writeTerm(long term) throws IOException {
        Durable.createFolder(log());
        Durable.write(termFile(), "term=%d\nvotedFor=\n".formatted(term).getBytes(StandardCharsets.US_ASCII));
    }

    public Path log() {
        return group().resolve("current");
    }

    public Path snapshot() {
        return group().resolve("sm");
    }

    /** Holds a folder for each snapshot that is being received. */
    Path transfers() {
        return group().resolve("tmp");
    }

    /** Ratis renames a snapshot so, just before it moves one that it has received into its place. */
    public List<Path> replacedSnapshots() throws IOException {
        return list(group(), "sm.tmp");
    }

    /** In the order of their names; none if there is no such folder. */
    public static List<Path> list(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }
}
