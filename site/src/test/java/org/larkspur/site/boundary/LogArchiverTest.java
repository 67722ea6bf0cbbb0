package org.larkspur.site.boundary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.testing.KnownIssue;

class LogArchiverTest {
    @TempDir
    Path first;

    @TempDir
    Path second;

    @TempDir
    Path archive;

    @TempDir
    Path secondArchive;

    @TempDir
    Path marks;

    @TempDir
    Path elsewhere;

    private LogHead earlyLine;
    private byte[] oldest;

    /** The seal of the orderly stop names a line that will be archived, as it does after weeks without one. */
    @BeforeEach
    void writeSeveralSegments() throws IOException {
        try (BoundaryLog log = open()) {
            Logs.append(log, 3);
            earlyLine = log.head();
        }
        byte[] seal = Files.readAllBytes(new LogFolder(first).seal());
        try (BoundaryLog log = open()) {
            Logs.append(log, 27);
        }
        Files.write(new LogFolder(first).seal(), seal);
        oldest = Files.readAllBytes(new LogFolder(first).file(1));
    }

    @Test
    void theLogIsWholeWithEitherArchiveAndNotWithout() throws IOException {
        archive();
        assertArchivedAndRestartable();
        assertThat(Audit.of(first, Anchors.NONE).problems().getFirst().what()).contains("--archive");
    }

    /** The steps: a draft is begun; the first archive has the segment; both have; the first copy has let go of it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aCrashAfterAnyStepIsMadeGood(int step) throws IOException {
        Path file = new LogFolder(archive).compressedFile(1);
        Files.write(archive.resolve("." + file.getFileName() + ".draft"), new byte[] {31});
        if (step >= 1) {
            Files.write(file, LogFolder.compress(oldest));
        }
        if (step >= 2) {
            Files.copy(file, new LogFolder(secondArchive).compressedFile(1));
        }
        if (step >= 3) {
            Files.delete(new LogFolder(first).file(1));
        }
        assertThat(audit(first, archive).problems()).isEmpty();
        open().close();
        archive();
        assertArchivedAndRestartable();
    }

    @Test
    void aBackupMayBringBackTheBeginningOfAnArchivedSegment() throws IOException {
        archive();
        Files.write(new LogFolder(first).file(1), Arrays.copyOf(oldest, 700));
        open().close();
        archive();
        assertArchivedAndRestartable();
    }

    @Test
    void aSegmentThatRottedInOneCopyIsArchivedFromTheOther() throws IOException {
        oldest[100] ^= 1;
        Files.write(new LogFolder(first).file(1), oldest);
        archive();
        assertArchivedAndRestartable();
    }

    @Test
    void aSegmentStaysInTheLogWhileAnyArchiveHasAnotherOfItsName() throws IOException {
        Files.write(new LogFolder(secondArchive).compressedFile(1), LogFolder.compress(new byte[] {'\n'}));
        assertThat(archive().failing()).isTrue();
        assertThat(Audit.of(first, Anchors.NONE).clean()).isTrue();
        assertThat(audit(first, secondArchive).clean()).isFalse();
    }

    @Test
    void theLossOfAnyArchivedSegmentOrOfItsEndFailsTheAudit() throws IOException {
        archive();
        for (Path file : new LogFolder(archive).files()) {
            byte[] stored = Files.readAllBytes(file);
            List<Line> lines = LogFolder.split(LogFolder.read(file)).stream()
                    .map(line -> Line.read(line).orElseThrow())
                    .toList();
            Files.write(file, LogFolder.compress(LogFolder.join(lines.subList(0, lines.size() - 1))));
            assertThat(audit(first, archive).clean()).isFalse();
            Files.write(file, Arrays.copyOf(stored, stored.length - 1));
            assertThat(audit(first, archive).clean()).isFalse();
            Files.delete(file);
            assertThat(audit(first, archive).clean()).isFalse();
            Files.write(file, stored);
        }
        assertThat(audit(first, archive).clean()).isTrue();
    }

    @Test
    void anOperatorMayMoveOldSegmentsAwayByHand() throws IOException {
        Files.move(new LogFolder(first).file(1), new LogFolder(archive).file(1));
        Files.delete(new LogFolder(second).file(1));
        open().close();
        assertThat(audit(first, archive).problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "1, true"})
    void aSegmentThatGoesFromBothCopiesOrLosesItsEndLetsNothingLeaveUntilItIsBack(int which, boolean onlyItsEnd)
            throws IOException {
        assertThat(kept().loss()).isEmpty();
        long segment = List.copyOf(new LogFolder(first).firstSeqs()).get(which);
        byte[] content = Files.readAllBytes(new LogFolder(first).file(segment));
        lose(segment);
        if (onlyItsEnd) {
            Files.write(new LogFolder(first).file(segment), Arrays.copyOf(content, 700));
        }

        try (BoundaryLog log = open()) {
            log.check(kept());
            assertThat(log.lostSegments().orElseThrow()).hasMessageContaining("were not archived");
            assertThatThrownBy(() -> Logs.append(log, 1)).hasMessageContaining("were not archived");

            Files.write(new LogFolder(second).file(segment), content);
            log.check(kept());
            Logs.append(log, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 700})
    void aSegmentThatIsCutShortInBothCopiesUnderARunningSiteIsMissed(int bytesLeft) throws IOException {
        KeptSegments running = kept();
        assertThat(running.loss()).isEmpty();

        Files.write(new LogFolder(first).file(1), Arrays.copyOf(oldest, bytesLeft));
        assertThat(running.loss()).isEmpty();
        Files.write(new LogFolder(second).file(1), Arrays.copyOf(oldest, bytesLeft));
        assertThat(running.loss()).isPresent();

        Files.write(new LogFolder(first).file(1), oldest);
        assertThat(running.loss()).isEmpty();
    }

    /** The check has listed the segments, and waits at a pipe for the mark as it was before the archiver's round. */
    @Test
    @Timeout(120)
    void aCheckThatTheArchiverOvertakesNeedsNoArchiveAndLeavesTheMarkAhead() throws Exception {
        assertThat(kept().loss()).isEmpty();
        Path mark = marks.resolve("log-kept-from.json");
        Path parked = Files.move(mark, marks.resolve("parked"));
        byte[] before = Files.readAllBytes(parked);
        assertThat(new ProcessBuilder("mkfifo", mark.toString()).start().waitFor())
                .isZero();
        FutureTask<Optional<LinesLostException>> check = new FutureTask<>(kept()::loss);
        Thread.ofPlatform().daemon().start(check);

        byte[] after;
        try (OutputStream pipe = Files.newOutputStream(mark)) {
            Files.move(parked, mark, StandardCopyOption.ATOMIC_MOVE);
            assertThat(archive().failing()).isFalse();
            after = Files.readAllBytes(mark);
            pipe.write(before);
        }

        assertThat(check.get()).isEmpty();
        assertThat(mark).hasBinaryContent(after);
    }

    @Test
    void archivedSegmentsAreNotMissedWithoutTheArchivesButTheNextOneIs() throws IOException {
        assertThat(kept().loss()).isEmpty();
        archive();
        Files.write(new LogFolder(first).file(1), Arrays.copyOf(oldest, 700));
        assertThat(kept().loss()).isEmpty();

        lose(new LogFolder(second).firstSeqs().first());

        assertThat(kept(archive).loss()).isPresent();
    }

    @Test
    void aBackupOfTheMarkAndOfHalfASegmentIsNoLoss() throws IOException {
        assertThat(kept().loss()).isEmpty();
        Path mark = marks.resolve("log-kept-from.json");
        byte[] before = Files.readAllBytes(mark);
        archive();
        Files.write(mark, before);
        Files.write(new LogFolder(first).file(1), Arrays.copyOf(oldest, 700));

        assertThat(kept(archive).loss()).isEmpty();
    }

    @Test
    void aMarkThatCannotBeWrittenStopsNeitherTheArchiverNorTheSite() throws IOException {
        assertThat(kept().loss()).isEmpty();
        Path inTheWay = Files.createDirectory(marks.resolve(".log-kept-from.json.draft"));

        assertThat(archive().failing()).isFalse();
        assertThat(new LogFolder(first).file(1)).doesNotExist();
        assertThat(kept(archive).loss()).isEmpty();

        Files.delete(inTheWay);
        assertThat(kept(archive).loss()).isEmpty();
        assertThat(kept().loss()).isEmpty();
    }

    @Test
    void archivingLaterSegmentsDoesNotHideALoss() throws IOException {
        assertThat(kept().loss()).isEmpty();
        lose(1);
        archiveAfterALoss();
        assertThat(kept(archive).loss()).isPresent();

        Files.write(new LogFolder(archive).file(1), oldest);
        assertThat(kept(archive).loss()).isEmpty();
    }

    @Test
    void segmentsThatWereMovedByHandNeedBeShownOnlyOnce() throws IOException {
        assertThat(kept().loss()).isEmpty();
        Files.write(new LogFolder(elsewhere).compressedFile(1), LogFolder.compress(oldest));
        lose(1);

        assertThat(kept().loss()).isPresent();
        assertThat(kept(elsewhere).loss()).isEmpty();
        assertThat(kept().loss()).isEmpty();
    }

    @Test
    void theLogOfAnEarlierReleaseCountsFromWhatItStillHas() throws IOException {
        lose(1);
        assertThat(kept().loss()).isEmpty();

        lose(new LogFolder(first).firstSeqs().first());
        assertThat(kept().loss()).isPresent();
    }

    @Test
    void aRecordedLossCoversTheSegmentsBeforeItAndNoLaterOnes() throws IOException {
        assertThat(kept().loss()).isEmpty();
        lose(1);
        new RecordedLoss(Logs.SITE, first, second).writeKnown(Optional.empty(), "a fire");
        try (BoundaryLog log = open()) {
            Logs.append(log, 30);
        }
        assertThat(kept().loss()).isEmpty();
        archiveAfterALoss();
        assertThat(kept().loss()).isEmpty();

        lose(new LogFolder(first).firstSeqs().first());
        assertThat(kept().loss()).isPresent();
    }

    @Test
    void anArchiveIsForItsOwnerAndItsGroup() throws IOException {
        Files.setPosixFilePermissions(archive, PosixFilePermissions.fromString("rwxr-xr-x"));
        archive();
        assertThat(Files.getPosixFilePermissions(archive)).isEqualTo(PosixFilePermissions.fromString("rwxr-x---"));
    }

    private void archiveAfterALoss() throws IOException {
        for (Path made : List.of(archive, secondArchive)) {
            new LogArchive(made, marks).establish(true);
        }
        assertThat(archive().failing()).isFalse();
    }

    private KeptSegments kept(Path... archives) {
        return new KeptSegments(first, second, List.of(archives), marks);
    }

    private void lose(long segment) throws IOException {
        Files.delete(new LogFolder(first).file(segment));
        Files.delete(new LogFolder(second).file(segment));
    }

    /** Either the archive's folder is gone with its disk, or it was the mount point itself. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void anArchiveThatIsNotMountedIsGivenNothing(boolean folderStays, boolean marksStay) throws IOException {
        archive();
        try (BoundaryLog log = open()) {
            Logs.append(log, 20);
        }
        List<Path> segments = new LogFolder(first).files();
        Path unmounted = Files.move(archive, elsewhere.resolve("unmounted"));
        if (folderStays) {
            Files.createDirectory(archive);
        }
        if (!marksStay) {
            // An earlier release made no marker either.
            Files.delete(unmounted.resolve(LogArchive.MARKER));
            Files.move(marks.resolve("log-archives"), elsewhere.resolve("lost"));
        }
        assertThat(archive().failing()).isTrue();
        assertThat(new LogFolder(first).files()).isEqualTo(segments);

        Files.deleteIfExists(archive);
        Files.move(unmounted, archive);
        assertThat(archive().failing()).isFalse();
        assertThat(new LogFolder(first).files()).hasSize(2);
        assertThat(audit(first, archive).problems()).isEmpty();
    }

    @Test
    void anArchiveIsKnownByItsMarkerBeforeItHasAnySegment() throws IOException {
        Path made = elsewhere.resolve("disk/log");
        new LogArchive(made, marks).establish(true);
        Files.move(made.getParent(), elsewhere.resolve("unmounted"));
        LogArchiver archiver = new LogArchiver(first, second, List.of(made), marks);
        archiver.archiveOldSegments();
        assertThat(archiver.failing()).isTrue();
        assertThat(made).doesNotExist();
        assertThat(audit(first, made).problems()).isEmpty();
    }

    @Test
    @Timeout(120)
    void aRoundThatHangsCountsAsFailingAndHoldsUpNeitherTheCloseNorTheNextArchiver() throws Exception {
        Path pipe =
                archive.resolve("." + new LogFolder(archive).compressedFile(1).getFileName() + ".draft");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        AtomicLong clock = new AtomicLong();
        LogArchiver stuck = new LogArchiver(first, second, List.of(archive), marks, clock::get);
        Thread round = Thread.ofPlatform().daemon().start(stuck::archiveOldSegments);
        while (Arrays.stream(round.getStackTrace())
                .noneMatch(call -> call.getMethodName().equals("store"))) {
            Thread.sleep(1);
        }
        assertThat(stuck.failing()).isFalse();
        clock.set(LogArchiver.PATIENCE.toNanos() + 1);
        assertThat(stuck.failing()).isTrue();
        stuck.close();
        open().close();
        assertThat(archive().failing()).isTrue();

        // Opened for both reading and writing, a pipe lets its writer go on. Its name is gone by then.
        Path moved = Files.createLink(archive.resolve("pipe"), pipe);
        Files.delete(pipe);
        try (FileChannel _ = FileChannel.open(moved, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            round.join();
        }
        assertThat(archive().failing()).isFalse();
        assertArchivedAndRestartable();
    }

    @Test
    void aSegmentThatAnArchiveLosesIsCopiedFromTheOtherOrElseReported() throws IOException {
        LogArchiver archiver = archive();
        List<Path> files = new LogFolder(archive).files();
        Runnable wholeTurn = () -> files.forEach(_ -> archiver.archiveOldSegments());

        Files.writeString(files.get(1), "damaged");
        wholeTurn.run();
        assertThat(archiver.failing()).isTrue();

        Files.delete(files.get(1));
        wholeTurn.run();
        assertThat(archiver.failing()).isFalse();
        assertThat(audit(first, archive).problems()).isEmpty();

        Files.delete(files.getFirst());
        wholeTurn.run();
        assertThat(files.getFirst()).as("an old year that was deleted").doesNotExist();
        assertThat(archiver.failing()).isFalse();

        Files.delete(files.getLast());
        Files.delete(secondArchive.resolve(files.getLast().getFileName()));
        wholeTurn.run();
        assertThat(archiver.failing()).isTrue();
    }

    @Test
    @KnownIssue(value = "AD5: an archive's oldest file is taken as deleted on purpose", symptom = "an alarm")
    void theLossOfTheOldestSegmentFromEveryArchiveIsReported() throws IOException {
        LogArchiver archiver = archive();
        List<Path> files = new LogFolder(archive).files();
        Files.delete(files.getFirst());
        Files.delete(secondArchive.resolve(files.getFirst().getFileName()));

        files.forEach(_ -> archiver.archiveOldSegments());

        assertThat(archiver.failing()).as("an alarm").isTrue();
    }

    private void assertArchivedAndRestartable() throws IOException {
        assertThat(new LogFolder(first).files()).hasSize(2);
        assertThat(new LogFolder(second).files()).hasSize(2);
        try (BoundaryLog log = open()) {
            assertThat(log.holds(earlyLine)).isTrue();
            Logs.append(log, 1);
        }
        for (AuditFindings findings : List.of(audit(first, archive), audit(second, secondArchive))) {
            assertThat(findings.problems()).isEmpty();
            assertThat(findings.total().lines()).isEqualTo(31);
        }
    }

    private LogArchiver archive() {
        LogArchiver archiver = new LogArchiver(first, second, List.of(archive, secondArchive), marks);
        archiver.archiveOldSegments();
        return archiver;
    }

    private BoundaryLog open() throws IOException {
        return new BoundaryLog(Logs.SITE, first, second, 2000, FileChannel::write);
    }

    private static AuditFindings audit(Path log, Path archive) throws IOException {
        return Audit.of(log, Optional.of(archive), Anchors.NONE);
    }
}
