package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.ledger.Succession.Candidacy;

class SuccessorChoiceTest {
    private static final Set<String> ALL = Set.of("north", "south", "west");

    private List<Set<String>> jobs = List.of();

    @Test
    void theSitesThatRunningJobsNeedCountFirst() {
        jobs = List.of(Set.of("south"));

        assertThat(secondOfHandOver(_ -> hearing("north", "west"), _ -> hearing("south")))
                .hasValue(15);
        assertThat(secondOfHandOver(_ -> hearing("south"), _ -> hearing("north", "west")))
                .isEmpty();
    }

    @Test
    void aPeerThatHearsOneSiteMoreLeadsAfterAWhile() {
        assertThat(secondOfHandOver(_ -> hearing("north", "south"), _ -> hearing("north", "south", "west")))
                .hasValue(15);
    }

    @Test
    void theLeadStaysIfNoPeerHearsMore() {
        assertThat(secondOfHandOver(_ -> hearing("north"), _ -> hearing("north")))
                .isEmpty();
        assertThat(secondOfHandOver(_ -> hearing("north"), _ -> hearing("south")))
                .isEmpty();
        assertThat(secondOfHandOver(_ -> hearing("north"), _ -> hearing("north", "unlisted")))
                .isEmpty();
    }

    @Test
    void theLeadStaysThoughASiteThatKeepsRestartingReachesThePeerFirst() {
        assertThat(secondOfHandOver(
                        at -> at % 60 < 40 ? hearing() : hearing("north"),
                        at -> at % 60 < 30 ? hearing() : hearing("north")))
                .isEmpty();
    }

    @Test
    void aBusyLeaderStaysThoughSomeSiteIsAlwaysLate() {
        jobs = List.of(ALL);
        List<Candidacy> inTurn = List.of(hearing("north", "south"), hearing("south", "west"), hearing("west", "north"));

        assertThat(secondOfHandOver(at -> inTurn.get(at / 10 % 3), _ -> new Candidacy(ALL)))
                .isEmpty();
    }

    private static Candidacy hearing(String... sites) {
        return new Candidacy(Set.of(sites));
    }

    private OptionalInt secondOfHandOver(IntFunction<Candidacy> leader, IntFunction<Candidacy> peer) {
        SuccessorChoice choice = new SuccessorChoice(ALL);
        return IntStream.range(0, 600)
                .filter(at -> choice.after(
                                leader.apply(at),
                                Map.of("peer", peer.apply(at)),
                                jobs,
                                Duration.ofSeconds(at).toNanos())
                        .isPresent())
                .findFirst();
    }
}
