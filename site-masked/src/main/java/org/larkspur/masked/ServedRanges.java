package org.larkspur.masked;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.gate.Rules;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;

/**
 * The ends of the ranges of rows that this site has served as a host. There is a file for each version and set of keys,
 * since a fragment may read any dataset with the same keys. The files lie off the state disk, because a store that is
 * rebuilt holds the same rows again.
 */
final class ServedRanges {
    private final Path folder;

    ServedRanges(Path markFolder) throws IOException {
        folder = Durable.createFolder(markFolder.resolve("served-ranges"));
    }

    /**
     * Whether the range may be served. If so, its ends are on disk by now.
     *
     * @throws IOException if the record cannot be read or written, and then the range must not be served
     */
    synchronized boolean admit(DataVersion version, Holding holding, long first, long rows, Rules rules)
            throws IOException {
        Path file = folder.resolve("%s-%016x%016x.json"
                .formatted(version.name(), holding.keys().high(), holding.keys().low()));
        NavigableSet<Long> ends = new TreeSet<>(List.of(0L, holding.rows()));
        if (!Files.notExists(file)) {
            ends.addAll(List.of(JsonFile.read(file, Long[].class)));
        }
        if (!JointGate.admitsRange(rules, ends, first, rows)) {
            return false;
        } else if (ends.addAll(List.of(first, first + rows))) {
            JsonFile.write(file, ends);
        }
        return true;
    }
}
