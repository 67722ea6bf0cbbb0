package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.cli.PrivateFile;
import org.larkspur.protocol.disk.Durable;

/** The coordinators' list of analysts. It holds each token's hash, so that reading it gives nobody access. */
public record TokenFile(Path file) {
    /** Returns each analyst's new token, which can never be shown again. */
    public SortedMap<String, String> issue(List<AnalystId> analysts, Optional<Instant> expiry) throws IOException {
        SortedMap<String, String> tokens = new TreeMap<>();
        change(file, lines -> {
            for (AnalystId analyst : analysts) {
                String token = RandomSecrets.fresh();
                tokens.put(analyst.name(), token);
                lines.add(Sha256.hex(token) + " " + analyst.name()
                        + expiry.map(time -> " " + time).orElse(""));
            }
        });
        return tokens;
    }

    /** Returns how many tokens the analyst had. */
    public int revoke(AnalystId analyst) throws IOException {
        return -change(file.toRealPath(), lines -> lines.removeIf(line -> admits(line, analyst)));
    }

    /** Reads a line as the coordinators do. */
    private static boolean admits(String line, AnalystId analyst) {
        String[] fields = line.strip().split("\\s+", 3);
        return fields.length > 1 && !fields[0].startsWith("#") && fields[1].equals(analyst.name());
    }

    /**
     * One command at a time. The lock is on a file of its own, since the list is replaced and not written over.
     *
     * @return how many lines the file has gained
     */
    private static synchronized int change(Path file, Consumer<List<String>> edit) throws IOException {
        Path target = Files.exists(file) || Files.isSymbolicLink(file) ? file.toRealPath() : file.toAbsolutePath();
        Path lockFile = Durable.createFolder(target.getParent()).resolve("." + target.getFileName() + ".lock");
        try (FileChannel lock = FileChannel.open(
                lockFile,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            lock.lock();
            List<String> lines = new ArrayList<>();
            if (Files.exists(target)) {
                // The file's owner must be able to take a lock that root has made.
                Files.getFileAttributeView(lockFile, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                        .setOwner(Files.getOwner(target));
                lines.addAll(Files.readAllLines(target));
            }
            int before = lines.size();
            edit.accept(lines);
            PrivateFile.rewrite(target, lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
            return lines.size() - before;
        }
    }
}
