package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.DataVersion;

/** An append that keeps one segment, fills a second and begins a third. Whatever befalls it, the site serves the old rows or the new. */
class InterruptedAppendTest {
    private static final int OLD_ROWS = 8150;
    private static final int NEW_ROWS = 8250;

    private static Disks disks;
    private static Path month;
    private static Path nowhere;
    private static Path list;
    private static Path history;
    private static DataVersion oldVersion;
    private static DataVersion newVersion;
    private static Map<Path, byte[]> before;
    private static Map<Path, byte[]> after;

    @BeforeAll
    static void appendOnce(@TempDir Path root) throws IOException {
        disks = new Disks(root.resolve("site"));
        month = Book.folder(root, LongStream.range(OLD_ROWS, NEW_ROWS));
        nowhere = Files.createDirectory(root.resolve("empty"));
        list = disks.marks().resolve(VersionFiles.LIST);
        history = disks.marks().resolve(VersionFiles.HISTORY);
        try (SiteStore store =
                SiteStore.open(disks.settings(Duration.ZERO), Book.folder(root, LongStream.range(0, OLD_ROWS)))) {
            oldVersion = store.current().version();
            before = contents();
            newVersion = store.append(month).version();
            after = contents();
        }
    }

    /** Each file appears whole, by a rename. Until then it is a draft, which the kill leaves half written. */
    @Test
    void aKillBetweenAnyTwoWritesLeavesTheOldVersionUntilTheListNamesTheNew() throws IOException {
        List<Path> writes =
                Stream.concat(newFiles().stream(), Stream.of(list, history)).toList();
        for (int done = 0; done <= writes.size(); done++) {
            Map<Path, byte[]> left = new HashMap<>(before);
            writes.subList(0, done).forEach(file -> left.put(file, after.get(file)));
            writes.stream().skip(done).forEach(file -> left.put(draftOf(file), Arrays.copyOf(after.get(file), 9)));
            restore(left);
            assertThat(reopened()).isEqualTo(done > writes.indexOf(list) ? newVersion : oldVersion);
        }
    }

    /** This also shows that the list is written after everything that it names. */
    @Test
    void aWriteThatFailsLeavesTheOldVersionAndTheAppendCanBeRepeated() throws IOException {
        restore(before);
        for (Path file :
                Stream.concat(newFiles().stream(), Stream.of(list, history)).toList()) {
            Path obstacle = file.getParent().endsWith("tables") ? file : draftOf(file);
            try (SiteStore store = open()) {
                Files.createDirectories(obstacle.resolve("full"));
                assertThatThrownBy(() -> store.append(month), "%s", file).isInstanceOf(IOException.class);
                assertThat(store.current().version()).isEqualTo(oldVersion);
            }
            new TableDraft(obstacle).delete();
            assertThat(reopened()).isEqualTo(oldVersion);
        }
        try (SiteStore store = open()) {
            assertThat(store.append(month).version()).isEqualTo(newVersion);
        }
    }

    @Test
    void aBitThatFlipsInWhatTheAppendReadsNeverGetsIntoTheNewVersion() throws IOException {
        for (Path file : before.keySet()) {
            if (file.toString().matches(".*\\.(table|rows|segments)")) {
                restore(before);
                DataVersion confirmed = oldVersion;
                try (SiteStore store = open()) {
                    Disks.flip(file, before.get(file).length / 2);
                    confirmed = store.append(month).version();
                } catch (IOException e) {
                    assertThat(e).hasMessageContaining("is corrupt");
                }
                assertThat(reopened()).as("%s", file).isEqualTo(confirmed);
            }
        }
    }

    @Test
    void aBitThatFlipsInWhatItWroteIsMended() throws IOException {
        for (Path file : newFiles()) {
            restore(after);
            Disks.flip(file, after.get(file).length / 2);
            assertThat(reopened()).isEqualTo(newVersion);
            if (!file.toString().endsWith(".schema")) {
                assertThat(file).hasBinaryContent(after.get(file));
            }
        }
    }

    /** The version that is served, which has all its rows, and after a scrub outlasts the state disk too. */
    private static DataVersion reopened() throws IOException {
        DataVersion version;
        try (SiteStore store = open()) {
            version = store.current().version();
            assertThat(version).isIn(oldVersion, newVersion);
            Book.assertHolds(store.current(), LongStream.range(0, version.equals(oldVersion) ? OLD_ROWS : NEW_ROWS));
            store.upkeep(1L << 40);
        }
        OrphanedFiles.delete(disks.state(), Set.of());
        try (SiteStore store = open()) {
            assertThat(store.current().version()).isEqualTo(version);
        }
        return version;
    }

    private static SiteStore open() throws IOException {
        return SiteStore.open(disks.settings(Duration.ZERO), nowhere);
    }

    private static List<Path> newFiles() {
        return after.keySet().stream().filter(file -> !before.containsKey(file)).toList();
    }

    private static Path draftOf(Path file) {
        return file.resolveSibling("." + file.getFileName() + ".draft");
    }

    private static Map<Path, byte[]> contents() throws IOException {
        Map<Path, byte[]> contents = new TreeMap<>();
        for (Path file : disks.files(disks.root())) {
            contents.put(file, Files.readAllBytes(file));
        }
        return contents;
    }

    private static void restore(Map<Path, byte[]> contents) throws IOException {
        OrphanedFiles.delete(disks.root(), Set.of());
        for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
            Files.createDirectories(file.getKey().getParent());
            Files.write(file.getKey(), file.getValue());
        }
    }
}
