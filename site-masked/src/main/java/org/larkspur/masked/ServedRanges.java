package org.larkspur.masked;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.gate.Rules;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;

/**
 * The ends of the ranges of rows that this site has served as a host. They bind every dataset with the same keys, since a
 * fragment may read any, and in every version, since a new one may hold the same rows. The files are on both disks,
 * because a site that has lost either one holds the same rows again.
 */
final class ServedRanges {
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
        for (Path folder : folders) {
            NavigableSet<Long> copy = endsIn(folder, suffix, holding);
            ends.addAll(copy);
            Stream.of(first, first + rows).filter(end -> !copy.contains(end)).forEach(unproven::add);
        }
        // An end that only one copy has may be a damaged digit, so it is judged like a new one.
        ends.removeAll(unproven);
        if (!JointGate.admitsRange(rules, ends, first, rows)) {
            return false;
        }
        ends.addAll(List.of(first, first + rows));
        for (Path folder : folders) {
            if (!endsIn(folder, suffix, holding).equals(ends)) {
                JsonFile.write(folder.resolve(version.name() + suffix), ends);
            }
        }
        return true;
    }

    private static NavigableSet<Long> endsIn(Path folder, String suffix, Holding holding) throws IOException {
        NavigableSet<Long> ends = new TreeSet<>(List.of(0L, holding.rows()));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + suffix)) {
            for (Path file : files) {
                try {
                    ends.addAll(List.of(JsonFile.read(file, Long[].class)));
                } catch (IOException e) {
                    throw new IOException(file + " cannot be read. Copy the one of that name from the other disk", e);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return ends;
    }
}
