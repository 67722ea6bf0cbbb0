package org.larkspur.masked;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.gate.Rules;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ends of the ranges of rows that this site has served as a host. They bind every dataset with the same keys, since a
 * fragment may read any, and in every version, since a new one may hold the same rows. The files are on both disks,
 * because a site that has lost either one holds the same rows again. Each has its checksum in its name, so a damaged one is
 * put right from its twin of that name, and never from an older one.
 */
final class ServedRanges {
    private static final Logger LOG = LoggerFactory.getLogger(ServedRanges.class);
    private static final String CHECKSUM = ".sha256-";

    private final List<Path> folders;

    ServedRanges(Path markFolder, Path stateFolder) throws IOException {
        folders = List.of(
                Durable.createFolder(markFolder.resolve("served-ranges")),
                Durable.createFolder(stateFolder.resolve("served-ranges")));
    }

    /**
     * Whether the range may be served. If so, its ends are on disk by now.
     *
     * @throws IOException if the record cannot be read or written, and then the range must not be served
     */
    synchronized boolean admit(DataVersion version, Holding holding, long first, long rows, Rules rules)
            throws IOException {
        String suffix = "-%016x%016x.json"
                .formatted(holding.keys().high(), holding.keys().low());
        NavigableSet<Long> ends = new TreeSet<>();
        NavigableSet<Long> unproven = new TreeSet<>();
        Set<Set<Long>> copies = new HashSet<>();
        for (Path folder : folders) {
            NavigableSet<Long> copy = endsIn(folder, suffix, holding);
            copies.add(copy);
            ends.addAll(copy);
            Stream.of(first, first + rows).filter(end -> !copy.contains(end)).forEach(unproven::add);
        }
        // An end that only one copy has may be a damaged digit, so it is judged like a new one.
        ends.removeAll(unproven);
        if (!JointGate.admitsRange(rules, ends, first, rows)) {
            return false;
        }
        ends.addAll(List.of(first, first + rows));
        if (!copies.equals(Set.of(ends))) {
            replace(version, suffix, ends);
        }
        return true;
    }

    /** The earlier files go only once both disks have all that they held. */
    private void replace(DataVersion version, String suffix, Set<Long> ends) throws IOException {
        String text = ends + "\n";
        String name = version.name() + CHECKSUM + Sha256.hex(text) + suffix;
        for (Path folder : folders) {
            Durable.write(folder.resolve(name), text.getBytes(StandardCharsets.UTF_8));
        }
        for (Path folder : folders) {
            for (Path file : filesIn(folder, suffix)) {
                if (!file.endsWith(name)) {
                    Files.delete(file);
                }
            }
        }
    }

    private NavigableSet<Long> endsIn(Path folder, String suffix, Holding holding) throws IOException {
        NavigableSet<Long> ends = new TreeSet<>(List.of(0L, holding.rows()));
        for (Path file : filesIn(folder, suffix)) {
            try {
                ends.addAll(read(file));
            } catch (IOException _) {
                ends.addAll(restore(file));
            }
        }
        return ends;
    }

    private List<Long> restore(Path damaged) throws IOException {
        Path otherFolder = folders.get(1 - folders.indexOf(damaged.getParent()));
        Path twin = otherFolder.resolve(damaged.getFileName());
        try {
            List<Long> ends = read(twin);
            Durable.copy(twin, damaged);
            LOG.warn("{} was damaged, and has been copied from {}", damaged, twin);
            return ends;
        } catch (IOException e) {
            throw new IOException(damaged + " cannot be read, nor put right from " + twin, e);
        }
    }

    /** A file from before 0.3.0 has no checksum. */
    private static List<Long> read(Path file) throws IOException {
        String text = Files.readString(file);
        String name = file.getFileName().toString();
        if (name.contains(CHECKSUM) && !name.contains(CHECKSUM + Sha256.hex(text))) {
            throw new IOException(file + " fails its checksum");
        }
        return List.of(JsonFile.parse(text.getBytes(StandardCharsets.UTF_8), Long[].class));
    }

    private static List<Path> filesIn(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
