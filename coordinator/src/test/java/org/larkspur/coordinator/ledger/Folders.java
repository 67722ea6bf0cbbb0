package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What can befall a disk. */
public final class Folders {
    private Folders() {}

    public static void empty(Path folder) throws IOException {
        for (Path path : walk(folder).reversed()) {
            if (!path.equals(folder)) {
                Files.delete(path);
            }
        }
    }

    public static void copy(Path from, Path to) throws IOException {
        empty(Files.createDirectories(to));
        for (Path path : walk(from)) {
            if (!path.equals(from)) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    public static List<Path> named(Path folder, String prefix) throws IOException {
        return walk(folder).stream()
                .filter(path -> path.getFileName().toString().startsWith(prefix))
                .toList();
    }

    public static long size(Path folder) throws IOException {
        return walk(folder).stream().mapToLong(path -> path.toFile().length()).sum();
    }

    public static void flipByte(Path file, long position) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(position);
            int old = open.read();
            open.seek(position);
            open.write(~old);
        }
    }

    /** A running coordinator may delete a file between its listing and its visit. */
    private static List<Path> walk(Path folder) throws IOException {
        while (true) {
            try (Stream<Path> paths = Files.walk(folder)) {
                return paths.toList();
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }
}
