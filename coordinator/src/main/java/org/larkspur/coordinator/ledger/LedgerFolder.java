package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Where Ratis keeps what, under the folder that it is given. */
record LedgerFolder(Path root) {
    static final UUID GROUP = UUID.nameUUIDFromBytes("larkspur".getBytes(StandardCharsets.UTF_8));

    static LedgerFolder in(Path stateDir) {
        return new LedgerFolder(stateDir.toAbsolutePath().resolve("ledger"));
    }

    Path group() {
        return root.resolve(GROUP.toString());
    }

    /** Left by a {@link StateComparison}. It moves with the ledger that it speaks of. */
    Path outvoted() {
        return root.resolve("outvoted");
    }

    Path log() {
        return group().resolve("current");
    }

    Path snapshot() {
        return group().resolve("sm");
    }

    /** Holds a folder for each snapshot that is being received. */
    Path transfers() {
        return group().resolve("tmp");
    }

    /** Ratis renames a snapshot so, just before it moves one that it has received into its place. */
    List<Path> replacedSnapshots() throws IOException {
        return list(group(), "sm.tmp");
    }

    /** In the order of their names; none if there is no such folder. */
    static List<Path> list(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }
}
