package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryGuardTest {
    @TempDir
    Path folder;

    private Position disk = at(5, 5, 100);
    private long witnessed;
    private HighWaterMark mark;
    private MarkReceipt receipt;
    private RecoveryGuard recoveryGuard;

    @BeforeEach
    void found() throws IOException {
        restart();
        recoveryGuard.trustPeers(Position.START);
    }

    @AfterEach
    void close() throws IOException {
        mark.close();
        receipt.close();
    }

    @Test
    void aSoundDiskVotesAtOnceButNeverTwiceInATerm() throws IOException {
        restart();

        assertThat(recoveryGuard.mayVote(vote(6))).isTrue();
        assertThat(recoveryGuard.mayVote(vote(5))).isFalse();
    }

    @Test
    void anOldDiskStaysOnRecoveryGuardThroughRestartsUntilItsLogIsBack() throws IOException {
        disk = at(4, 4, 90);
        restart();
        assertThat(recoveryGuard.leastRaftTerm()).isEqualTo(5);

        disk = at(7, 5, 99);
        recoveryGuard.advanceMark();
        restart();
        assertThat(recoveryGuard.mayVote(vote(9))).isFalse();

        disk = at(7, 5, 100);
        recoveryGuard.advanceMark();
        assertThat(recoveryGuard.mayVote(vote(9))).isTrue();
    }

    @Test
    void aLogThatALeaderHasCutBackIsNotTakenForAnOldOne() throws IOException {
        disk = at(6, 4, 95);
        recoveryGuard.advanceMark();
        restart();

        assertThat(recoveryGuard.isOver()).isTrue();
    }

    @Test
    void aDamagedMarkIsNotBelieved() throws IOException {
        Folders.flipByte(Folders.named(folder, "ledger.mark").getFirst(), 23);
        restart();
        assertThat(recoveryGuard.mayVote(vote(9))).isFalse();
        assertThatThrownBy(recoveryGuard::leastRaftTerm).isInstanceOf(IOException.class);

        recoveryGuard.trustPeers(at(8, 5, 101));
        assertThat(recoveryGuard.isOver()).isFalse();
        assertThat(recoveryGuard.leastRaftTerm()).isEqualTo(8);
    }

    @Test
    void aMarkThatAPeerKnowsToBeOldIsNotBelievedEvenAfterARestart() throws IOException {
        witnessed = mark.revision() + 7;

        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
        assertThat(recoveryGuard.mayVote(vote(9))).isFalse();
        restart();
        PeerReport unaware = report(at(5, 5, 100), 0);
        assertThatThrownBy(() -> recoveryGuard.hear(List.of(unaware), 2)).hasMessageContaining("1 of 2 peers");

        recoveryGuard.hear(List.of(unaware, report(at(5, 5, 107), witnessed)), 2);
        assertThat(recoveryGuard.isOver()).isFalse();
        assertThat(mark.revision()).isGreaterThan(witnessed);
    }

    @Test
    void aMachineThatWasRolledBackWholeDoesNotVote() throws IOException {
        byte[] backup = Files.readAllBytes(folder.resolve(HighWaterMark.FILE));
        witnessed = mark.revision();
        disk = at(5, 5, 107);
        recoveryGuard.advanceMark();

        disk = at(5, 5, 100);
        Files.write(folder.resolve(HighWaterMark.FILE), backup);
        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");

        assertThat(recoveryGuard.mayVote(vote(6))).isFalse();
    }

    @Test
    void afterARebootItVotesOnlyForALogThatLacksNothingAnyPeerHolds() throws IOException {
        Files.delete(MarkReceipt.fileFor(folder));
        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
        assertThat(recoveryGuard.promised()).isEmpty();

        Position furthest = at(5, 5, 107);
        recoveryGuard.hear(List.of(report(disk, 0), report(furthest, 0)), 2);

        assertThat(recoveryGuard.isOver()).isFalse();
        assertThat(recoveryGuard.promised()).contains(furthest);
        for (Position log : List.of(disk, furthest)) {
            assertThat(recoveryGuard.mayVote(vote(6).toBuilder()
                            .setCandidateLastEntry(log.lastEntry().toProto())
                            .build()))
                    .isEqualTo(log.equals(furthest));
        }
        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
    }

    @Test
    void anEntryThatItsOnlyHolderHasLostIsNotWaitedFor() throws IOException {
        Position tail = at(5, 5, 101);
        PeerReport emptied = new PeerReport(tail, TermIndex.INITIAL_VALUE, 0, 0, List.of());
        for (List<PeerReport> inTurn : List.of(List.of(emptied), List.of(report(tail, 0), emptied))) {
            Files.delete(MarkReceipt.fileFor(folder));
            assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
            for (PeerReport ofLeader : inTurn) {
                recoveryGuard.hear(List.of(report(disk, 0), ofLeader), 2);
            }
            assertThat(recoveryGuard.isOver()).isTrue();
        }
    }

    @Test
    void consentEndsTheWaitForAPeerThatReportedAnEntryAndDied() throws IOException {
        Files.delete(MarkReceipt.fileFor(folder));
        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
        recoveryGuard.hear(List.of(report(disk, 0), report(at(5, 5, 101), 0)), 2);
        assertThat(recoveryGuard.isInDoubt()).isTrue();

        recoveryGuard.hearWithoutTheRest(List.of(report(disk, 0)));

        assertThat(recoveryGuard.isOver()).isTrue();
    }

    private static PeerReport report(Position position, long askersRevision) {
        return new PeerReport(position, position.lastEntry(), 0, askersRevision, List.of());
    }

    private void restart() throws IOException {
        if (mark != null) {
            close();
        }
        mark = new HighWaterMark(folder);
        receipt = new MarkReceipt(folder);
        recoveryGuard = new RecoveryGuard(mark, receipt);
        recoveryGuard.watch(() -> disk);
        if (mark.position().isPresent()) {
            recoveryGuard.hear(List.of(report(Position.START, witnessed)), 2);
        }
    }

    private static Position at(long raftTerm, long entryTerm, long index) {
        return new Position(raftTerm, TermIndex.valueOf(entryTerm, index));
    }

    private static RequestVoteRequestProto vote(long term) {
        return RequestVoteRequestProto.newBuilder().setCandidateTerm(term).build();
    }
}
