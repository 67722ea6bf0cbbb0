package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbationTest {
    @TempDir
    Path folder;

    private Position disk = at(5, 5, 100);
    private long witnessed;
    private Mark mark;
    private Probation probation;

    @BeforeEach
    void found() throws IOException {
        restart();
        probation.takeWordOfPeers(Position.START);
    }

    @AfterEach
    void close() throws IOException {
        mark.close();
    }

    @Test
    void aSoundDiskVotesAtOnceButNeverTwiceInATerm() throws IOException {
        restart();

        assertThat(probation.mayVote(vote(6))).isTrue();
        assertThat(probation.mayVote(vote(5))).isFalse();
    }

    @Test
    void anOldDiskStaysOnProbationThroughRestartsUntilItsLogIsBack() throws IOException {
        disk = at(4, 4, 90);
        restart();
        assertThat(probation.leastRaftTerm()).isEqualTo(5);

        disk = at(7, 5, 99);
        probation.keepMark();
        restart();
        assertThat(probation.mayVote(vote(9))).isFalse();

        disk = at(7, 5, 100);
        probation.keepMark();
        assertThat(probation.mayVote(vote(9))).isTrue();
    }

    @Test
    void aLogThatALeaderHasCutBackIsNotTakenForAnOldOne() throws IOException {
        disk = at(6, 4, 95);
        probation.keepMark();
        restart();

        assertThat(probation.isOver()).isTrue();
    }

    @Test
    void aDamagedMarkIsNotBelieved() throws IOException {
        Folders.flipByte(Folders.named(folder, "ledger.mark").getFirst(), 23);
        restart();
        assertThat(probation.mayVote(vote(9))).isFalse();
        assertThatThrownBy(probation::leastRaftTerm).isInstanceOf(IOException.class);

        probation.takeWordOfPeers(at(8, 5, 101));
        assertThat(probation.isOver()).isFalse();
        assertThat(probation.leastRaftTerm()).isEqualTo(8);
    }

    @Test
    void aMarkThatAPeerKnowsToBeOldIsNotBelievedEvenAfterARestart() throws IOException {
        witnessed = mark.edition() + 7;

        assertThatThrownBy(this::restart).hasMessageContaining("1 of 2 peers");
        assertThat(probation.mayVote(vote(9))).isFalse();
        restart();
        Word unaware = new Word(at(5, 5, 100), 0, 0);
        assertThatThrownBy(() -> probation.hear(List.of(unaware), 2)).hasMessageContaining("1 of 2 peers");

        probation.hear(List.of(unaware, new Word(at(5, 5, 107), 0, witnessed)), 2);
        assertThat(probation.isOver()).isFalse();
        assertThat(mark.edition()).isGreaterThan(witnessed);
    }

    private void restart() throws IOException {
        if (mark != null) {
            mark.close();
        }
        mark = new Mark(folder);
        probation = new Probation(mark);
        probation.watch(() -> disk);
        if (mark.position().isPresent()) {
            probation.hear(List.of(new Word(Position.START, 0, witnessed)), 2);
        }
    }

    private static Position at(long raftTerm, long entryTerm, long index) {
        return new Position(raftTerm, TermIndex.valueOf(entryTerm, index));
    }

    private static RequestVoteRequestProto vote(long term) {
        return RequestVoteRequestProto.newBuilder().setCandidateTerm(term).build();
    }
}
