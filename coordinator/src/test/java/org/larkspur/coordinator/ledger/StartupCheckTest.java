package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.testing.Syncs;

class StartupCheckTest {
    private static final Credentials CREDENTIALS =
            Coordinators.AUTHORITY.issueToCoordinator("coordinator-1", List.of("127.0.0.1"));
    private static final InetSocketAddress NOWHERE = InetSocketAddress.createUnresolved("nowhere", 1);

    @TempDir
    Path state;

    private LedgerFolder folder;
    private LedgerFiles files;
    private Map<String, InetSocketAddress> peers = Map.of("coordinator-2", NOWHERE, "coordinator-3", NOWHERE);

    @BeforeEach
    void takeASnapshot() throws IOException {
        folder = LedgerFolder.in(state);
        files = new LedgerFiles(folder);
        files.snapshot(2, 10);
    }

    @Test
    void aLogThatHoldsTheSnapshotsEntryIsKept() throws IOException {
        files.segment(2, 5, 12, true);
        files.segment(3, 13, 14, true);

        assertThat(check(3, 14)).containsExactly("log_5-12", "log_13-14");
        assertThat(aside()).isEmpty();
    }

    @Test
    void entriesThatAKilledProcessWroteAreSyncedBeforeTheyCount() throws Exception {
        files.segment(2, 5, 12, true);

        assertThat(Syncs.during(() -> check(2, 11))).contains(folder.log().resolve("log_5-12"));
    }

    @Test
    void aLogThatLeadsUpToTheSnapshotIsKeptForFollowersThatLag() throws IOException {
        files.segment(1, 0, 2, true);
        files.segment(2, 5, 7, true);
        files.segment(2, 8, 10, false);

        assertThat(check(2, 10)).containsExactly("log_5-7", "log_8-10");
    }

    @Test
    void aDeposedLeadersEntriesUnderTheSnapshotGoAndTheTrueOnesAfterItStay() throws IOException {
        files.segment(1, 0, 10, true);
        files.segment(2, 11, 14, false);

        assertThat(check(2, 14)).containsExactly("log_11-14");
    }

    @Test
    void aLogThatContradictsTheSnapshotIsDiscardedWhole() throws IOException {
        files.segment(1, 0, 12, true);
        files.segment(1, 13, 20, false);

        assertThat(check(2, 10)).isEmpty();
        assertThat(aside()).isEmpty();
    }

    @Test
    void anOpenSegmentThatEndsBeforeTheSnapshotIsDiscarded() throws IOException {
        Files.move(files.segment(1, 0, 4, true), folder.log().resolve("log_inprogress_0"));

        assertThat(check(1, 4)).isEmpty();
    }

    @Test
    void aLogThatWasFedADeposedLeadersEntriesIsSetAside() throws IOException {
        files.segment(2, 5, 12, true);
        files.segment(3, 13, 14, false);

        assertSetAside();
    }

    @Test
    void aGapAfterTheSnapshotIsDamage() throws IOException {
        Folders.flipByte(files.segment(2, 5, 12, true), 12);
        files.segment(2, 13, 14, false);

        assertSetAside();
    }

    @Test
    void aMissingDatabaseIsDamageAndItsFilesAreKept() throws IOException {
        files.segment(2, 5, 12, true);
        Files.move(folder.database(), Files.createDirectory(folder.files()).resolve("result"));

        assertSetAside();
        assertThat(Folders.named(aside().getFirst(), "result")).hasSize(1);
    }

    @Test
    void damageUnderTheSnapshotCostsNothing() throws IOException {
        Folders.flipByte(files.segment(2, 5, 10, true), 12);
        files.segment(2, 11, 14, false);

        assertThat(check(2, 14)).containsExactly("log_11-14");
        assertThat(aside()).isEmpty();
    }

    @Test
    void acknowledgedEntriesBehindADamagedOneAreCopiedBeforeTheyAreCut() throws IOException {
        Path segment = files.segment(2, 11, 20, false);
        Folders.flipByte(segment, Files.size(segment) / 2);
        byte[] damaged = Files.readAllBytes(segment);

        assertThat(check(2, 20)).containsExactly("log_inprogress_11");
        assertThat(aside().getFirst().resolve("log_11-20")).hasBinaryContent(damaged);
    }

    @Test
    void aCrashBetweenTheRenamesOfAnInstallationBringsTheOldSnapshotBack() throws IOException {
        files.segment(2, 11, 14, false);
        Files.move(folder.snapshot(), folder.group().resolve("sm.tmp2027"));
        Files.createDirectories(folder.transfers().resolve("snapshot-1"));

        assertThat(check(2, 14)).containsExactly("log_11-14");
        assertThat(LedgerDatabase.lastEntryIn(folder.database())).isEqualTo(TermIndex.valueOf(2, 10));
        assertThat(folder.transfers()).doesNotExist();
    }

    @Test
    void aDatabaseOfALaterFormatIsNoProofOfDamage() throws IOException {
        try (Database database = Database.toWrite(folder.database())) {
            new Head(Head.FORMAT + 1, 2, 10, 0, 0, 0, 0, 0, 0, 0).writeTo(database);
        }

        assertThatThrownBy(() -> check(2, 10)).isInstanceOf(IOException.class);
        assertThat(aside()).isEmpty();
    }

    @Test
    void aLedgerThatWasSetAsideStaysThereEvenIfItHoldsTheMarksEntry() throws IOException {
        files.segment(2, 11, 14, false);
        Files.move(folder.root(), state.resolve("damaged-1790000000000"));

        assertThat(check(2, 14)).isEmpty();
        assertThat(aside()).hasSize(1);
    }

    @Test
    void aLedgerOfAnEarlierHistoryIsNotTakenBackHoweverLateItsTerm() throws IOException {
        files.segment(7, 11, 20, true);
        Files.move(folder.root(), state.resolve("damaged-1790000000000"));

        assertThat(check(2, 14)).isEmpty();
    }

    @Test
    void norDoesALongerOneReplaceALedgerThatIsMerelyBehind() throws IOException {
        files.segment(2, 11, 20, false);
        Files.move(folder.root(), state.resolve("damaged-1790000000000"));
        files.segment(2, 0, 12, true);

        assertThat(check(2, 14)).containsExactly("log_0-12");
    }

    @Test
    void aLedgerOfOtherCoordinatorsIsRefusedByName() throws IOException {
        files.segment(3, 11, 14, true);
        peers = Map.of();

        assertThatThrownBy(() -> check(3, 14))
                .hasMessageContaining("[coordinator-1, coordinator-2, coordinator-3]")
                .hasMessageContaining("the settings list [coordinator-1]");
    }

    @Test
    void theListThatOutlastsTheLogRefusesOtherCoordinatorsButNotOneDamagedName() throws IOException {
        files.segment(2, 11, 14, false);
        Path list = Files.write(
                folder.log().resolve("raft-meta.conf"),
                LedgerFiles.entry(2, 5, true).toByteArray());
        Map<String, InetSocketAddress> two = peers;
        peers = Map.of();
        assertThatThrownBy(() -> check(2, 14)).hasMessageContaining("the settings list [coordinator-1]");

        peers = two;
        Folders.flipByte(list, Files.size(list) - 1);
        assertThat(check(2, 14)).containsExactly("log_11-14");
        assertThat(list).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCoordinatorThatIsReplacedOrAddedIsRefusedAfterTheLogWasCut(boolean added, boolean hasRatissList)
            throws IOException {
        files.segment(2, 11, 14, false);
        if (hasRatissList) {
            Files.write(
                    folder.log().resolve("raft-meta.conf"),
                    LedgerFiles.entry(2, 5, true).toByteArray());
        } else {
            check(2, 14);
        }
        Map<String, InetSocketAddress> first = peers;
        peers = added
                ? Map.of("coordinator-2", NOWHERE, "coordinator-3", NOWHERE, "coordinator-4", NOWHERE)
                : Map.of("coordinator-2", NOWHERE, "coordinator-4", NOWHERE);

        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> check(2, 14))
                    .hasMessageContaining("[coordinator-1, coordinator-2, coordinator-3]")
                    .hasMessageContaining("coordinator-4]");
        }
        peers = first;
        assertThat(check(2, 14)).containsExactly("log_11-14");
    }

    /** Ratis cannot tell a failed read from a bad entry, so a bad entry stands for both. */
    @Test
    void ratisCutsNothingThatItFailsToRead() throws IOException {
        Path segment = Files.move(files.segment(2, 11, 20, false), folder.log().resolve("log_inprogress_11"));
        check(2, 20);
        Folders.flipByte(segment, Files.size(segment) - 1);
        byte[] unread = Files.readAllBytes(segment);

        assertThatThrownBy(this::lastIndexThatRatisReads).isInstanceOf(IOException.class);
        assertThat(segment).hasBinaryContent(unread);
    }

    @Test
    void aTornEntryIsCutBeforeRatisReadsTheLog() throws IOException {
        Path segment = Files.move(files.segment(2, 11, 20, false), folder.log().resolve("log_inprogress_11"));
        Folders.flipByte(segment, Files.size(segment) - 1);

        check(2, 19);

        assertThat(LogSegment.readAll(folder.log())).allMatch(LogSegment::whole);
        assertThat(lastIndexThatRatisReads()).isEqualTo(19);
    }

    /** A write can stop at any byte, in a file that has or has not been padded, and a crash can precede a renaming. */
    @ParameterizedTest
    @CsvSource({"log_inprogress_13, 0", "log_inprogress_13, 4096", "log_13-14, 0"})
    void ratisOpensTheLogWhereverItsLastWriteStopped(String name, int padding) throws IOException {
        files.segment(2, 11, 12, false);
        Path whole = files.segment(2, 13, 14, false);
        byte[] bytes = Files.readAllBytes(whole);
        int header = LogSegment.header().length;
        int entry = (bytes.length - header) / 2;

        for (int written = 0; written <= bytes.length; written++) {
            Folders.empty(folder.log());
            files.segment(2, 11, 12, false);
            Files.write(folder.log().resolve(name), Arrays.copyOf(Arrays.copyOf(bytes, written), written + padding));

            check(2, 12);

            long last = 12L + Math.max(0, written - header) / entry;
            List<LogSegment> left = LogSegment.readAll(folder.log());
            assertThat(left).allMatch(LogSegment::whole);
            assertThat(left.getLast().last().getIndex()).isEqualTo(last);
            // Ratis takes a second to close, so it gets only a torn header and a torn entry.
            if (written == header - 1 || written == bytes.length - 1) {
                assertThat(lastIndexThatRatisReads()).isEqualTo(last);
            }
        }
    }

    private long lastIndexThatRatisReads() throws IOException {
        RaftProperties settings = RatisSettings.of(
                new LedgerConfig(CREDENTIALS, state, state, NOWHERE, peers, Retention.STANDARD), folder.root());
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(folder.group().toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(RaftServerConfigKeys.storageFreeSpaceMin(settings))
                .setLogCorruptionPolicy(RaftServerConfigKeys.Log.corruptionPolicy(settings))
                .build()) {
            storage.initialize();
            try (RaftLog log = SegmentedRaftLog.newBuilder()
                    .setMemberId(RaftGroupMemberId.valueOf(RaftPeerId.valueOf("coordinator-1"), RaftGroupId.randomId()))
                    .setStorage(storage)
                    .setProperties(settings)
                    .build()) {
                log.open(10, _ -> {});
                return log.getLastEntryTermIndex().getIndex();
            }
        }
    }

    private void assertSetAside() throws IOException {
        assertThat(check(3, 14)).isEmpty();
        assertThat(LedgerDatabase.lastEntryIn(folder.database())).isEqualTo(TermIndex.INITIAL_VALUE);
        assertThat(aside()).hasSize(1);
    }

    private List<Path> aside() throws IOException {
        return LedgerFolder.list(state, "damaged-");
    }

    /** The names of the segments that are left, given the mark. */
    private List<String> check(long term, long index) throws IOException {
        new StartupCheck(
                        new LedgerConfig(CREDENTIALS, state, state, NOWHERE, peers, Retention.STANDARD),
                        Optional.of(new Position(term, TermIndex.valueOf(term, index))))
                .run();
        return LogSegment.readAll(folder.log()).stream()
                .map(segment -> segment.file().getFileName().toString())
                .toList();
    }
}
