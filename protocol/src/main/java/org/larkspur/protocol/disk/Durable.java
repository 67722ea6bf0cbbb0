package org.larkspur.protocol.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Changes to files and folders that are on disk, whole or not at all, when the call returns. */
public final class Durable {
    private Durable() {}

    public static void write(Path file, byte[] content) throws IOException {
        Path draft = draftOf(file);
        Files.write(draft, content, CREATE, WRITE, TRUNCATE_EXISTING);
        move(draft, file);
    }

    public static void copy(Path from, Path to) throws IOException {
        Path draft = draftOf(to);
        try {
            Files.copy(from, draft, StandardCopyOption.REPLACE_EXISTING);
            move(draft, to);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Both paths must be on one file system. */
    public static void move(Path from, Path to) throws IOException {
        sync(from);
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        sync(to.toAbsolutePath().getParent());
    }

    public static Path createFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = createFolder(folder.toAbsolutePath().getParent());
            Files.createDirectories(folder);
            sync(parent);
        }
        return folder;
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
            channel.force(true);
        }
    }

    private static Path draftOf(Path file) {
        return file.resolveSibling("." + file.getFileName() + ".draft");
    }
}
