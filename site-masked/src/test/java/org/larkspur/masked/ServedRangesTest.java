package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Rules;

class ServedRangesTest {
    private static final Rules RULES = new Rules(50);
    private static final DataVersion VERSION = new DataVersion("v1");
    private static final Holding BUREAU =
            new Holding(new SiteId("partner"), new DatasetName("bureau"), List.of("score"), 1000, 0, KeyDigest.EMPTY);

    @TempDir
    private Path marks;

    @TempDir
    private Path state;

    private ServedRanges cuts;

    @BeforeEach
    void start() throws IOException {
        cuts = new ServedRanges(marks, state);
    }

    @Test
    void aRangeIsOnDiskOnceItIsAdmitted() throws IOException {
        assertThat(admits(0, 400)).isTrue();
        start();
        assertThat(admits(420, 1000)).isFalse();
        assertThat(admits(400, 1000)).isTrue();
    }

    @Test
    void eitherDiskInTurnCanBePutBack() throws IOException {
        assertThat(admits(0, 400)).isTrue();
        for (Path disk : List.of(marks, state)) {
            Files.move(disk.resolve("served-ranges"), disk.resolve("gone"));
            start();
            assertThat(admits(420, 1000)).isFalse();
            assertThat(admits(0, 400)).isTrue();
        }
    }

    @Test
    void aDamagedRecordWithoutASoundTwinAdmitsNothing() throws IOException {
        assertThat(admits(0, 400)).isTrue();
        Files.writeString(onlyFileOn(marks), "[0, 4");
        Files.writeString(onlyFileOn(state), "[0, 420, 1000]");
        assertThatIOException().isThrownBy(() -> admits(420, 1000));

        Files.delete(onlyFileOn(state));
        assertThatIOException().isThrownBy(() -> admits(420, 1000));
    }

    @Test
    void aFlippedDigitIsPutRightFromTheOtherDisk() throws IOException {
        assertThat(admits(0, 400)).isTrue();
        for (Path file : List.of(onlyFileOn(marks), onlyFileOn(state))) {
            String sound = Files.readString(file);
            Files.writeString(file, sound.replace("400", "401"));

            assertThat(admits(0, 400)).isTrue();
            assertThat(file).hasContent(sound);
        }
    }

    @Test
    void filesWithoutAChecksumStillBindAndAreReplaced() throws IOException {
        for (String version : List.of("300", "600")) {
            Path old = marks.resolve("served-ranges/" + version + "-" + "0".repeat(32) + ".json");
            Files.writeString(old, "[ 0, " + version + ", 1000 ]\n");
        }
        assertThat(admits(0, 320)).isFalse();
        assertThat(admits(0, 300)).isTrue();

        assertThat(onlyFileOn(marks)).hasSameBinaryContentAs(onlyFileOn(state));
        assertThat(admits(0, 620)).isFalse();
    }

    @Test
    void aFileThatIsOldCutShortOrFlippedMakesItForgetNoRange() throws IOException {
        assertThat(admits(0, 100)).isTrue();
        byte[] old = Files.readAllBytes(onlyFileOn(marks));
        assertThat(admits(100, 400)).isTrue();
        for (Path file : List.of(onlyFileOn(marks), onlyFileOn(state))) {
            byte[] sound = Files.readAllBytes(file);
            List<byte[]> faulty = new ArrayList<>(List.of(old));
            for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
                byte[] flipped = sound.clone();
                flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                faulty.addAll(List.of(flipped, Arrays.copyOf(sound, bit / Byte.SIZE)));
            }
            for (byte[] content : faulty) {
                Files.write(file, content);
                try {
                    assertThat(admits(420, 1000)).isFalse();
                } catch (IOException refusal) {
                    assertThat(refusal).hasMessageContaining(file.toString());
                }
            }
            Files.write(file, sound);
        }
    }

    private static Path onlyFileOn(Path disk) throws IOException {
        try (Stream<Path> paths = Files.walk(disk)) {
            List<Path> files = paths.filter(Files::isRegularFile).toList();
            assertThat(files).hasSize(1);
            return files.getFirst();
        }
    }

    @Test
    void aRangeLeavesNoFewRowsAtEitherEnd() throws IOException {
        assertThat(admits(49, 500)).isFalse();
        assertThat(admits(500, 951)).isFalse();
        assertThat(admits(50, 950)).isTrue();
    }

    @Test
    void twoRangesLeaveNoFewRowsBetweenThemAndOverlapInNone() throws IOException {
        assertThat(admits(0, 400)).isTrue();

        assertThat(admits(420, 1000)).isFalse();
        assertThat(admits(399, 1000)).isFalse();
        assertThat(admits(400, 1000)).isTrue();
        assertThat(admits(0, 400)).isTrue();
    }

    /** A new schema, or another dataset, makes a new version of the same rows. */
    @Test
    void aCutBindsLaterVersionsWithTheSameKeys() throws IOException {
        DataVersion later = new DataVersion("v2");
        assertThat(admits(0, 400)).isTrue();

        assertThat(cuts.admit(later, BUREAU, 420, 580, RULES)).isFalse();
        assertThat(cuts.admit(later, BUREAU, 400, 300, RULES)).isTrue();
        assertThat(admits(0, 701)).isFalse();
        assertThat(cuts.admit(later, flags(new KeyDigest(1, 2)), 420, 580, RULES))
                .isTrue();
    }

    /** A fragment over one dataset may read the columns of any other with the same keys. */
    @Test
    void aCutBindsEveryDatasetWithTheSameKeys() throws IOException {
        assertThat(admits(0, 400)).isTrue();

        assertThat(cuts.admit(VERSION, flags(BUREAU.keys()), 420, 580, RULES)).isFalse();
        assertThat(cuts.admit(VERSION, flags(new KeyDigest(1, 2)), 420, 580, RULES))
                .isTrue();
    }

    private static Holding flags(KeyDigest keys) {
        return new Holding(BUREAU.site(), new DatasetName("flags"), List.of("flag"), BUREAU.rows(), 0, keys);
    }

    private boolean admits(long from, long to) throws IOException {
        return cuts.admit(VERSION, BUREAU, from, to - from, RULES);
    }
}
