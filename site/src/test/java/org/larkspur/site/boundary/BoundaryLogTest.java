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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Lineage;
import org.larkspur.protocol.disk.Durable;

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

    @ParameterizedTest
    @CsvSource({
        "replaced, 1",
        "replaced, 2",
        "replaced by an older one, 1",
        "replaced by an older one, 2",
        "deleted, 1",
        "deleted, 2",
        "cut, 1"
    })
    void aLineIsInTheFilesThatAnAuditorReadsAfterTheyWereChangedUnderTheLog(String change, int copies)
            throws Exception {
        try (BoundaryLog log = open()) {
            Logs.append(log, 7);
            for (Path copy : List.of(second, first).subList(0, copies)) {
                change(copy, change);
            }
            Logs.append(log, 1);
            assertWhole(8);
        }
    }

    @Test
    void aDeletedFolderIsRestoredWithAllItsSegments() throws Exception {
        try (BoundaryLog log = open()) {
            Logs.append(log, 12);
            for (Path file : new LogFolder(second).files()) {
                Files.delete(file);
            }
            Files.delete(second);
            Logs.append(log, 1);
            assertWhole(13);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void olderSegmentsThatWentWithTheOpenOneStopTheLogAndItsNextStartUntilTheyAreBack(
            boolean rolledBack, @TempDir Path backup) throws Exception {
        try (BoundaryLog log = open()) {
            Logs.append(log, 20);
            List<Path> segments = new LogFolder(first).files();
            for (Path file : segments) {
                Files.copy(file, backup.resolve(file.getFileName()));
            }
            for (Path copy : List.of(first, second)) {
                if (rolledBack) {
                    rollBack(copy);
                } else {
                    deleteSegments(copy);
                }
            }
            assertThatThrownBy(() -> Logs.append(log, 1)).hasCauseInstanceOf(LinesLostException.class);
            assertThatThrownBy(this::open).isInstanceOf(LinesLostException.class);

            for (Path file : segments) {
                Durable.write(file, Files.readAllBytes(backup.resolve(file.getFileName())));
            }
            Logs.append(log, 1);
            assertWhole(21);
        }
        // From then on they may be moved away like any others.
        for (Path copy : List.of(first, second)) {
            List<Path> segments = new LogFolder(copy).files();
            for (Path file : segments.subList(0, segments.size() - 1)) {
                Files.delete(file);
            }
        }
        try (BoundaryLog log = open()) {
            deleteSegments(second);
            Logs.append(log, 1);
        }
    }

    @Test
    void aDeletionThatTheLogHasPartlyMendedIsNoticedToo() throws Exception {
        BoundaryLog log = open();
        Logs.append(log, 20);
        List<Path> segments = new LogFolder(first).files();
        for (Path file : segments.subList(0, segments.size() - 1)) {
            Files.delete(file);
        }
        deleteSegments(second);
        assertThatThrownBy(log::close).isInstanceOf(LinesLostException.class);
    }

    @Test
    void theLossOfOlderSegmentsCanBeRecorded() throws Exception {
        BoundaryLog stopped = open();
        Logs.append(stopped, 20);
        deleteSegments(first);
        deleteSegments(second);
        assertThatThrownBy(stopped::close).isInstanceOf(LinesLostException.class);
        recordLoss(Optional.empty());
        try (BoundaryLog log = open()) {
            Logs.append(log, 1);
            change(first, "deleted");
            change(second, "deleted");
            Logs.append(log, 1);
        }
        assertReportsTheLoss();
    }

    @Test
    void anOrderlyStopSavesTheLinesOfDeletedFiles() throws Exception {
        try (BoundaryLog log = open()) {
            Logs.append(log, 7);
            change(first, "deleted");
            change(second, "deleted");
        }
        assertWhole(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replaced", "deleted", "cut"})
    void nothingLeavesIfAFileIsChangedDuringItsWrite(String change) throws Exception {
        AtomicBoolean armed = new AtomicBoolean();
        LogCopy.Disk disk = (file, bytes, position) -> {
            if (armed.getAndSet(false)) {
                change(first, change);
            }
            return file.write(bytes, position);
        };
        try (BoundaryLog log = new BoundaryLog(Logs.SITE, first, second, SMALL_FILES, disk)) {
            Logs.append(log, 7);
            armed.set(true);
            assertThatThrownBy(() -> Logs.append(log, 1)).hasCauseInstanceOf(IOException.class);
            Logs.append(log, 1);
            assertWhole(8);
        }
    }

    @Test
    void aRotationDoesNotLetGoOfAFileThatWasJustReplaced() throws Exception {
        crashAfter(3);
        byte[] lines = Files.readAllBytes(new LogFolder(first).file(1));
        try (LogCopy copy = new LogCopy(new LogFolder(first), 1, FileChannel::write)) {
            change(first, "replaced by an older one");
            assertThatThrownBy(() -> copy.rotateTo(4)).hasMessageContaining("was replaced");
            assertThat(copy.committedBytes().orElseThrow()).isEqualTo(lines);
        }
        restartAndAppendOne();
        assertWhole(4);
    }

    @Test
    void aHandleThatHasGoneBadIsReplaced() throws Exception {
        AtomicBoolean armed = new AtomicBoolean();
        LogCopy.Disk disk = (file, bytes, position) -> {
            if (armed.getAndSet(false)) {
                file.close();
            }
            return file.write(bytes, position);
        };
        try (BoundaryLog log = new BoundaryLog(Logs.SITE, first, second, SMALL_FILES, disk)) {
            Logs.append(log, 2);
            armed.set(true);
            assertThatThrownBy(() -> Logs.append(log, 1)).hasCauseInstanceOf(IOException.class);
            Logs.append(log, 1);
            assertWhole(3);
        }
    }

    @Test
    void linesCutFromBothOpenFilesStopTheLogAndItsNextStartUntilTheyAreBack() throws Exception {
        try (BoundaryLog log = open()) {
            Logs.append(log, 7);
            Path newest = new LogFolder(first).files().getLast();
            byte[] backup = Files.readAllBytes(newest);
            change(first, "cut");
            change(second, "cut");
            assertThatThrownBy(() -> Logs.append(log, 1)).hasCauseInstanceOf(LinesLostException.class);
            assertThatThrownBy(this::open).hasMessageContaining("lack line 7");

            Files.write(newest, backup);
            Logs.append(log, 1);
            assertWhole(8);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoleInTheLastGroupIsATornWriteAndWhatFollowsIsSetAside(boolean inBothCopies) throws Exception {
        int synced = crashAfterGroupsOf(3, 30);
        zero(first, synced, 4096);
        if (inBothCopies) {
            zero(second, synced, 2048);
        } else {
            Path file = new LogFolder(second).file(1);
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), synced));
        }
        restartAndAppendOne();
        assertWhole(4);
        assertThat(first).isDirectoryContaining("glob:**.damaged-*");
    }

    @Test
    void aHoleIsNoTornWriteIfALaterGroupFollows() throws Exception {
        crashAfterGroupsOf(3, 30, 1);
        assertHoleStopsTheSite();
    }

    @Test
    void aHoleIsNoTornWriteIfASealVouchesForTheGroup() throws Exception {
        crashAfterGroupsOf(3, 30);
        open().close();
        assertHoleStopsTheSite();
    }

    @Test
    void aFlippedBitInTheLastGroupIsNoTornWrite() throws Exception {
        int synced = crashAfterGroupsOf(3, 30);
        damage(first, synced + 100);
        damage(second, synced + 100);
        assertThatThrownBy(this::open).hasMessageContaining("line 4 of the boundary log is lost from both");
    }

    @Test
    void linesThatNameNoGroupAreStillReadAndCountAsSynced() throws Exception {
        List<Line> lines = new ArrayList<>();
        for (LogHead head = LogHead.START;
                head.seq() < 30;
                head = lines.getLast().head()) {
            lines.add(Line.after(head, "then", Logs.SITE, Line.describe(Logs.aggregate("ada", "job-1", 1))));
        }
        for (Path copy : List.of(first, second)) {
            Files.write(new LogFolder(copy).file(1), LogFolder.join(lines));
        }
        open().close();
        assertWhole(30);
        unseal();
        assertHoleStopsTheSite();
    }

    @Test
    void aSealThatMakesNoSenseIsSetAsideAndOneThatCannotBeReadIsLeftAlone() throws Exception {
        crashAfter(3);
        Path seal = new LogFolder(first).seal();
        Files.createDirectory(seal);
        assertThatThrownBy(this::open).isInstanceOf(IOException.class);
        Files.delete(seal);
        Files.writeString(seal, "{\"seq\": 3, \"ha");
        open().close();
        assertThat(first).isDirectoryContaining("glob:**head.seal.damaged-*");
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 0, 8})
    void aSealWithAChangedDigitIsSetAsideIfTheOtherFitsTheLog(int lines) throws Exception {
        LogHead head = crashAfter(20);
        open().close();
        String hash = lines != 0
                ? head.hash()
                : (head.hash().startsWith("0") ? "1" : "0") + head.hash().substring(1);
        Files.writeString(
                new LogFolder(first).seal(), "{\"seq\": %d, \"hash\": \"%s\"}".formatted(head.seq() + lines, hash));
        try (BoundaryLog log = open()) {
            assertThat(log.head()).isEqualTo(head);
            assertWhole(head.seq());
        }
        assertThat(first).isDirectoryContaining("glob:**head.seal.damaged-*");
    }

    @Test
    void aRecordedLossAnswersEveryEarlierAnchorAndFailsEveryLaterAudit() throws Exception {
        LogHead anchor = crashAfter(20);
        rollBack(first);
        rollBack(second);
        recordLoss(Optional.of(anchor));
        LogHead later;
        try (BoundaryLog log = open()) {
            assertThat(log.holds(anchor)).isTrue();
            assertThat(log.holds(new LogHead(5, anchor.hash()))).isTrue();
            assertThat(log.holds(new LogHead(5000, anchor.hash()))).isTrue();
            Logs.append(log, 20);
            later = log.head();
        }
        assertReportsTheLoss();

        unseal();
        rollBack(first);
        rollBack(second);
        try (BoundaryLog log = open()) {
            assertThat(log.holds(later)).isFalse();
        }
        recordLoss(Optional.of(later));
        try (BoundaryLog log = open()) {
            assertThat(log.head().seq()).isGreaterThan(later.seq());
            assertThat(log.holds(later)).isTrue();
        }
        assertReportsTheLoss();
    }

    @Test
    void aRecordedLossKeepsTheLinesAfterAGap() throws Exception {
        crashAfter(3);
        damage(first, 700);
        damage(second, 701);
        recordLoss(Optional.empty());
        restartAndAppendOne();
        assertReportsTheLoss();
        assertThat(Audit.of(first, Anchors.NONE).total().aggregates()).isEqualTo(3);
    }

    @Test
    void noLossIsRecordedUnlessALineIsKnownToBeMissing() throws Exception {
        LogHead anchor = crashAfter(3);
        assertThatThrownBy(() -> recordLoss(Optional.of(anchor))).hasMessageContaining("not known to lack");
        assertWhole(3);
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

    /** @return the bytes before the last group */
    private int crashAfterGroupsOf(int... sizes) throws IOException {
        long before = 0;
        try (BoundaryLog log = BoundaryLog.open(Logs.SITE, first, second)) {
            for (int size : sizes) {
                before = Files.size(new LogFolder(first).file(1));
                log.append(Collections.nCopies(size, Logs.aggregate("ada", "job-1", 1)))
                        .join();
            }
        }
        unseal();
        return (int) before;
    }

    private void assertHoleStopsTheSite() throws IOException {
        zero(first, 4096, 4096);
        zero(second, 4096, 4096);
        String before = Logs.text(first);
        assertThatThrownBy(this::open).hasMessageContaining("is lost from both");
        assertThat(Logs.text(first)).isEqualTo(before);
    }

    private void recordLoss(Optional<LogHead> missing) throws IOException {
        new RecordedLoss(Logs.SITE, first, second).write(missing, "a fire");
    }

    private void assertReportsTheLoss() throws IOException {
        for (Path copy : List.of(first, second)) {
            assertThat(Audit.of(copy, Anchors.NONE).problems())
                    .filteredOn(problem -> problem.what().matches("lines are lost.*a fire"))
                    .hasSize(1);
        }
    }

    private static void change(Path copy, String how) throws IOException {
        Path newest = new LogFolder(copy).files().getLast();
        byte[] content = Files.readAllBytes(newest);
        byte[] firstLine = (Files.readAllLines(newest).getFirst() + "\n").getBytes(StandardCharsets.UTF_8);
        assertThat(firstLine.length).isLessThan(content.length);
        switch (how) {
            case "replaced" -> Durable.write(newest, content);
            case "replaced by an older one" -> Durable.write(newest, firstLine);
            case "cut" -> Files.write(newest, firstLine);
            default -> Files.delete(newest);
        }
    }

    private static void deleteSegments(Path copy) throws IOException {
        for (Path file : new LogFolder(copy).files()) {
            Files.delete(file);
        }
    }

    private static void zero(Path copy, int offset, int length) throws IOException {
        Path file = new LogFolder(copy).file(1);
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, offset, offset + length, (byte) 0);
        Files.write(file, bytes);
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
