package org.larkspur.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.larkspur.coordinator.ledger.Succession.Candidacy;

/**
 * Decides from a leader's polls whether a peer should lead instead: one that has been better placed for a while.
 * It is better placed if it hears all the sites of more running jobs, or of as many and more
 * sites. The lead never goes to a peer that is worse placed, so it cannot go round in a circle while the same jobs run.
 * It must also have heard one and the same site throughout that the leader has not. A busy leader of many sites always lacks one or another, and
 * its successor would be as busy.
 */
final class SuccessorChoice {
    /** A site that comes back dials all coordinators well within this time. */
    static final Duration PATIENCE = Duration.ofSeconds(15);

    record Successor(String name, String reason) {}

    private final Set<String> listed;
    private final Map<String, Peer> peers = new HashMap<>();

    /** @param listed only these sites count, so that a list which is being edited moves no lead */
    SuccessorChoice(Set<String> listed) {
        this.listed = listed;
    }

    /** @param jobs the sites of each running job */
    Optional<Successor> after(Candidacy own, Map<String, Candidacy> answers, List<Set<String>> jobs, long nanos) {
        peers.keySet().retainAll(answers.keySet());
        answers.forEach((name, answer) -> {
            Peer peer = peers.computeIfAbsent(name, Peer::new);
            peer.noteSitesOnlyItHears(
                    answer.sites().stream()
                            .filter(site -> !own.sites().contains(site))
                            .collect(Collectors.toSet()),
                    nanos);
            peer.noteAdvantage(
                    new Advantage(servedBy(answer, jobs) - servedBy(own, jobs), heardBy(answer) - heardBy(own)), nanos);
        });
        return peers.values().stream()
                .sorted(Comparator.<Peer>comparingLong(peer -> -peer.advantage.jobs())
                        .thenComparingLong(peer -> -peer.advantage.sites()))
                .flatMap(peer -> peer.reasonToLead(nanos).map(reason -> new Successor(peer.name, reason)).stream())
                .findFirst();
    }

    void forget() {
        peers.clear();
    }

    private static long servedBy(Candidacy coordinator, List<Set<String>> jobs) {
        return jobs.stream().filter(coordinator.sites()::containsAll).count();
    }

    private long heardBy(Candidacy coordinator) {
        return coordinator.sites().stream().filter(listed::contains).count();
    }

    /** How many more jobs a peer could serve than the leader, and how many more sites it hears. */
    private record Advantage(long jobs, long sites) {
        int sign() {
            return Long.signum(jobs != 0 ? jobs : sites);
        }
    }

    private static final class Peer {
        private final String name;
        private Advantage advantage = new Advantage(0, 0);
        private long aheadSince;
        private final Map<String, Long> onlyItHearsSince = new HashMap<>();

        Peer(String name) {
            this.name = name;
        }

        void noteAdvantage(Advantage now, long nanos) {
            if (advantage.sign() <= 0) {
                aheadSince = nanos;
            }
            advantage = now;
        }

        void noteSitesOnlyItHears(Set<String> sites, long nanos) {
            onlyItHearsSince.keySet().retainAll(sites);
            sites.forEach(site -> onlyItHearsSince.putIfAbsent(site, nanos));
        }

        Optional<String> reasonToLead(long nanos) {
            LongPredicate hasLasted = since -> nanos - since >= PATIENCE.toNanos();
            if (advantage.sign() > 0
                    && hasLasted.test(aheadSince)
                    && onlyItHearsSince.values().stream().anyMatch(hasLasted::test)) {
                return Optional.of(
                        advantage.jobs() > 0
                                ? "it hears all the sites of %d more jobs".formatted(advantage.jobs())
                                : "it hears %d more of the sites".formatted(advantage.sites()));
            }
            return Optional.empty();
        }
    }
}
