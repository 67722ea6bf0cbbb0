package org.larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import org.larkspur.protocol.disk.Durable;

/** A file that no reader ever sees half written, and that only its owner can read unless its owner has said otherwise. */
public final class PrivateFile {
    private PrivateFile() {}

    public static void replace(Path file, String text) throws IOException {
        write(file, text, false);
    }

    /** For a file that an operator looks after. It keeps its owner, group and mode, or else stays as it is. */
    public static void rewrite(Path file, String text) throws IOException {
        write(file, text, Files.exists(file));
    }

    private static void copyAccess(Path from, Path to) throws IOException {
        PosixFileAttributes wanted = Files.readAttributes(from, PosixFileAttributes.class);
        PosixFileAttributeView access = Files.getFileAttributeView(to, PosixFileAttributeView.class);
        if (!access.readAttributes().group().equals(wanted.group())) {
            access.setGroup(wanted.group());
        }
        if (!access.getOwner().equals(wanted.owner())) {
            access.setOwner(wanted.owner());
        }
        access.setPermissions(wanted.permissions());
    }

    private static void write(Path file, String text, boolean keepAccess) throws IOException {
        Path folder = Durable.createFolder(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(folder, "." + file.getFileName(), null);
        try {
            Files.writeString(draft, text);
            if (keepAccess) {
                copyAccess(file, draft);
            }
            Durable.move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
