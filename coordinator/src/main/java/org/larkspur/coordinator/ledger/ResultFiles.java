package org.larkspur.coordinator.ledger;

import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.UncachedFile;

/**
 * The large pieces of documents, each in a file that is named by its hash. A coordinator stores a file before the entry
 * or the snapshot that names it, so a committed entry's files are on a majority of the disks. A lone coordinator
 * has a second folder, and stores each file in both.
 */
public final class ResultFiles {
    public static final String FOLDER = "files";
    static final String SPARE = "spare";

    interface Removal {
        void remove(Path file) throws IOException;
    }

    private final List<Path> folders;

    /** How many writers have yet to get each file's entry into the log. */
    private final Map<String, Integer> pins = new HashMap<>();

    /** Those that nothing named when the {@link FileSweeper} last looked, and that nobody has asked for since. */
    private final Set<String> unwanted = new HashSet<>();

    /** @param parent a ledger's or a backup's folder */
    public ResultFiles(Path parent) {
        Path spare = parent.resolve(SPARE);
        folders = Files.isDirectory(spare)
                ? List.of(parent.resolve(FOLDER), spare.resolve(FOLDER))
                : List.of(parent.resolve(FOLDER));
    }

    /** Returns once the bytes are durable, and the disk has given them back. */
    public Piece store(byte[] bytes) throws IOException {
        Piece piece = Piece.of(bytes);
        for (Path folder : folders) {
            if (!keep(folder, piece)) {
                write(folder, piece, bytes);
            }
        }
        return piece;
    }

    private void write(Path folder, Piece piece, byte[] bytes) throws IOException {
        String name = "draft-" + UUID.randomUUID();
        Path draft = Durable.createFolder(folder).resolve(name);
        pin(name);
        try {
            Durable.sync(Files.write(draft, bytes));
            UncachedFile.require(draft, bytes);
            synchronized (this) {
                unwanted.remove(piece.hash());
                Files.move(draft, path(folder, piece), StandardCopyOption.ATOMIC_MOVE);
            }
            Durable.sync(folder);
        } finally {
            unpin(name);
            Files.deleteIfExists(draft);
        }
    }

    /** Moves the entry's large attachments into files, which stay at least until they are {@linkplain #unpin unpinned}. */
    public LedgerEntry detach(LedgerEntry entry) throws IOException {
        Map<Document, byte[]> attached = new HashMap<>(entry.attachments());
        Map<Document, Piece> named = new HashMap<>();
        for (Document document : entry.oversized()) {
            byte[] bytes = attached.remove(document);
            pin(Piece.of(bytes).hash());
            named.put(document, store(bytes));
        }
        return new LedgerEntry(entry.term(), entry.command(), attached, named);
    }

    public byte[] read(Piece piece) throws IOException {
        try {
            return read(folders.getFirst(), piece);
        } catch (IOException damage) {
            if (folders.size() == 1) {
                throw damage;
            }
            return read(folders.getLast(), piece);
        }
    }

    private static byte[] read(Path folder, Piece piece) throws IOException {
        // Not a channel, which an interrupt would close.
        try (InputStream in = new FileInputStream(path(folder, piece).toFile())) {
            byte[] bytes = in.readAllBytes();
            if (!piece.matches(bytes)) {
                throw new IOException(path(folder, piece) + " is damaged");
            }
            return bytes;
        }
    }

    /** Writes again whichever of two copies is missing or damaged. */
    void mendFromTheOtherCopy(Piece piece) throws IOException {
        if (folders.size() > 1) {
            store(read(piece));
        }
    }

    /** Copies each file that only one of two folders has, as after an upgrade or the loss of a folder. */
    void completeBothCopies() throws IOException {
        for (Path folder : folders.size() > 1 ? folders : List.<Path>of()) {
            for (Path file : LedgerFolder.list(folder, "")) {
                String name = file.getFileName().toString();
                if (Files.isRegularFile(file)
                        && folders.stream().anyMatch(other -> Files.notExists(other.resolve(name)))) {
                    byte[] bytes = BadSectors.readAround(file);
                    if (Piece.of(bytes).hash().equals(name)) {
                        store(bytes);
                    }
                }
            }
        }
    }

    List<Path> folders() {
        return folders;
    }

    /** Whether it is proven to be missing or damaged. A read that merely fails, as with too many open files, proves nothing. */
    boolean isLost(Piece piece) {
        try {
            read(piece);
            return false;
        } catch (FileNotFoundException unopened) {
            return Files.notExists(path(folders.getFirst(), piece));
        } catch (IOException damagedOrABadSector) {
            return true;
        }
    }

    /** Whether the file is here, sound and durable. If so, it counts as just stored. */
    boolean keep(Piece piece) {
        return folders.stream().allMatch(folder -> keep(folder, piece));
    }

    private boolean keep(Path folder, Piece piece) {
        synchronized (this) {
            unwanted.remove(piece.hash());
        }
        try {
            read(folder, piece);
            Durable.sync(folder);
            return true;
        } catch (IOException missingOrDamaged) {
            return false;
        }
    }

    /** Gives another folder all these files. They never change, so a second link will do, and needs no room. */
    public void shareWith(Path parent) throws IOException {
        link(folders.getFirst(), parent);
        if (folders.size() > 1) {
            link(folders.getLast(), parent.resolve(SPARE));
        }
    }

    private static void link(Path folder, Path parent) throws IOException {
        Path other = Durable.createFolder(parent.resolve(FOLDER));
        for (Path file : LedgerFolder.list(folder, "")) {
            Path link = other.resolve(file.getFileName());
            try {
                Files.createLink(link, file);
            } catch (IOException | UnsupportedOperationException _) {
                Durable.copy(file, link);
            }
        }
        Durable.sync(other);
    }

    /** Parsed first, so that no name that a peer sends leads out of the folder. */
    private static Path path(Path folder, Piece piece) {
        return folder.resolve(HexFormat.of().formatHex(HexFormat.of().parseHex(piece.hash())));
    }

    public synchronized void pin(String name) {
        unwanted.remove(name);
        pins.merge(name, 1, Integer::sum);
    }

    synchronized void unpin(String name) {
        pins.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
    }

    synchronized void markUnwanted(String name) {
        if (!pins.containsKey(name)) {
            unwanted.add(name);
        }
    }

    synchronized List<String> unwanted() {
        return List.copyOf(unwanted);
    }

    /** Removes a file that is still marked as unwanted, unless something names it after all. */
    synchronized void settle(String name, boolean isNamed, Removal removal) throws IOException {
        if (unwanted.remove(name) && !isNamed) {
            for (Path folder : folders) {
                removal.remove(folder.resolve(name));
            }
        }
    }
}
