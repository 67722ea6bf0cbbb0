package org.larkspur.site.boundary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Lineage;

class BoundaryLogTest {
    private static final long SMALL_FILES = 2000;

    @TempDir
    Path first;

    @TempDir
    Path second;

    @Test
    void aLineSaysWhatTheContractSaysAndIsInBothCopiesBeforeTheReceipt() throws Exception {
        try (BoundaryLog log = open()) {
            Release beat = Release.control("coordinator-1", "a \"beat\"\n", new byte[] {'!'});
            Logged receipt =
                    log.append(List.of(Logs.aggregate("ada", "job-1", 7), beat)).join();

            List<String> lines = Logs.text(first).lines().toList();
            assertThat(Logs.text(second)).isEqualTo(Logs.text(first));
            assertThat(receipt.message()).asString().isEqualTo("step 7!");
            JsonNode line = new ObjectMapper().readTree(lines.getFirst());
            assertThat(Stream.of("seq kind to analyst job attempt step try version cells min_rows bytes".split(" "))
                            .map(field -> line.get(field).asText()))
                    .containsExactly(
                            "1", "aggregate", "coordinator-1", "ada", "job-1", "1", "7", "1", "v1", "400", "57", "6");
            assertThat(line.get("sha256").asText()).isEqualTo(sha256("step 7"));
            assertThat(Instant.parse(line.get("time").asText())).isBeforeOrEqualTo(Instant.now());
            assertThat(new ObjectMapper().readTree(lines.getLast()).get("prev").asText())
                    .isEqualTo(sha256(lines.getFirst()));
            assertThat(log.head()).isEqualTo(new LogHead(2, sha256(lines.getLast())));
        }
    }

    @Test
    void noLineCanRestOnTooFewRows() {
        Purpose purpose = Logs.purpose("ada", "job-1", 1);
        assertThatThrownBy(() ->
                        Release.aggregate("c", purpose, Lineage.of("f").build(), 1, OptionalLong.of(49), new byte[0]))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void manyThreadsMakeOneChainAcrossFiles() throws Exception {
        try (BoundaryLog log = open()) {
            IntStream.range(0, 400)
                    .parallel()
                    .forEach(step -> log.append(List.of(Logs.aggregate("ada", "job-1", step)))
                            .join());
        }
        assertThat(new LogFolder(first).files()).hasSizeGreaterThan(5);
        assertWhole(400);
    }

    /** The room runs out in the first copy's line, between the copies, and in the second copy's line. */
    @ParameterizedTest
    @ValueSource(longs = {0, 100, 520, 700})
    void aFullDiskStopsReleasesUntilThereIsRoom(long bytesLeft) throws Exception {
        AtomicLong room = new AtomicLong(Long.MAX_VALUE);
        LogCopy.Disk disk = (file, bytes, position) -> {
            if (room.get() == 0) {
                throw new IOException("No space left on device");
            }
            int written = file.write(bytes.slice().limit((int) Math.min(bytes.remaining(), room.get())), position);
            bytes.position(bytes.position() + written);
            room.addAndGet(-written);
            return written;
        };
        try (BoundaryLog log = new BoundaryLog(Logs.SITE, first, second, SMALL_FILES, disk)) {
            Logs.append(log, 3);
            room.set(bytesLeft);
            assertThatThrownBy(() -> Logs.append(log, 1)).hasCauseInstanceOf(IOException.class);
            assertThat(log.failing()).isTrue();
            assertWhole(3);

            room.set(Long.MAX_VALUE);
            Logs.append(log, 2);
            assertThat(log.failing()).isFalse();
        }
        assertWhole(5);
    }

    @Test
    void theWriterOutlivesAMomentWithoutMemory() throws Exception {
        AtomicBoolean tight = new AtomicBoolean(true);
        LogCopy.Disk disk = (file, bytes, position) -> {
            if (tight.getAndSet(false)) {
                throw new OutOfMemoryError("Cannot reserve direct buffer memory");
            }
            return file.write(bytes, position);
        };
        try (BoundaryLog log = new BoundaryLog(Logs.SITE, first, second, SMALL_FILES, disk)) {
            assertThat(log.append(List.of(Release.control("coordinator-1", "heartbeat", new byte[1]))))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withCauseInstanceOf(OutOfMemoryError.class);
            Logs.append(log, 2);
        }
        assertWhole(2);
    }

    @Test
    void aTornTailIsCutOff() throws Exception {
        crashAfter(10);
        for (Path copy : List.of(first, second)) {
            Files.writeString(new LogFolder(copy).files().getLast(), "{\"seq\":11,\"ti\0\0", StandardOpenOption.APPEND);
        }
        restartAndAppendOne();
        assertWhole(11);
    }

    @Test
    void aLostCopyIsRestoredFromTheOther() throws Exception {
        crashAfter(20);
        for (Path copy : List.of(first, second)) {
            String before = Logs.text(copy);
            for (Path file : new LogFolder(copy).files()) {
                Files.delete(file);
            }
            restartAndAppendOne();
            assertThat(Logs.text(copy)).startsWith(before);
        }
        assertWhole(22);
    }

    @Test
    void aRolledBackCopyCatchesUp() throws Exception {
        crashAfter(20);
        rollBack(first);
        restartAndAppendOne();
        assertWhole(21);
    }

    @Test
    void copiesDamagedInDifferentLinesMendEachOther() throws Exception {
        crashAfter(20);
        damage(first, 100);
        damage(second, 800);
        restartAndAppendOne();
        assertWhole(21);
        assertThat(first).isDirectoryContaining("glob:**.damaged-*");
    }

    @Test
    void aLineLostFromBothCopiesStopsTheSite() throws Exception {
        crashAfter(20);
        damage(first, 100);
        damage(second, 101);
        assertThatThrownBy(this::open).hasMessageContaining("line 1 of the boundary log is lost from both");
    }

    @Test
    void anAnchorShowsThatBothCopiesWereRolledBackEvenOnceTheyHaveGrownAgain() throws Exception {
        LogHead anchor = crashAfter(20);
        try (BoundaryLog log = open()) {
            Logs.append(log, 10);
            assertThat(log.holds(anchor)).isTrue();
            assertThat(log.holds(LogHead.START)).isTrue();
        }
        rollBack(first);
        rollBack(second);
        assertThatThrownBy(this::open).hasMessageContaining("lack line 30");
        unseal();
        try (BoundaryLog log = open()) {
            assertThat(log.holds(anchor)).isFalse();
            log.append(List.of(Logs.aggregate("eve", "job-2", 1))).join();
            Logs.append(log, 30);
            assertThat(log.holds(anchor)).isFalse();
        }
    }

    @Test
    void aClosedLogLetsNothingOut() throws Exception {
        BoundaryLog log = open();
        CompletableFuture<Logged> before = log.append(List.of(Logs.aggregate("ada", "job-1", 1)));
        log.close();
        assertThat(before).isCompleted();
        assertThat(log.append(List.of(Logs.aggregate("ada", "job-1", 2)))).isCompletedExceptionally();
    }

    private BoundaryLog open() throws IOException {
        return new BoundaryLog(Logs.SITE, first, second, SMALL_FILES, FileChannel::write);
    }

    private LogHead crashAfter(int lines) throws IOException {
        BoundaryLog log = open();
        Logs.append(log, lines);
        log.close();
        unseal();
        return log.head();
    }

    private void unseal() throws IOException {
        Files.delete(new LogFolder(first).seal());
        Files.delete(new LogFolder(second).seal());
    }

    private void restartAndAppendOne() throws IOException {
        try (BoundaryLog log = open()) {
            Logs.append(log, 1);
        }
    }

    private static void rollBack(Path copy) throws IOException {
        List<Path> files = new LogFolder(copy).files();
        Files.write(files.get(1), Files.readAllLines(files.get(1)).subList(0, 2));
        for (Path file : files.subList(2, files.size())) {
            Files.delete(file);
        }
    }

    private static void damage(Path copy, int offset) throws IOException {
        Path file = new LogFolder(copy).files().getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }

    private void assertWhole(long lines) throws IOException {
        AuditFindings findings = Audit.of(first, Anchors.NONE);
        assertThat(findings.problems()).isEmpty();
        assertThat(findings.head().seq()).isEqualTo(lines);
        assertThat(Logs.text(second)).isEqualTo(Logs.text(first));
    }

    private static String sha256(String text) throws NoSuchAlgorithmException {
        return HexFormat.of()
                .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
    }
}
