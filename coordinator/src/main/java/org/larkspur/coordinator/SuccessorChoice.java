package org.larkspur.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.coordinator.ledger.Succession.Candidacy;

/**
 * Decides from a leader's polls whether a peer should lead instead: one that has been better placed for a while, or one that keeps
 * sending on analysts who never arrive. It is better placed if it hears all the sites of more running jobs, or of as many and more
 * sites. The lead never goes to a peer that is worse placed, so it cannot go round in a circle while the same jobs run.
 */
final class SuccessorChoice {
    /** A site that comes back dials all coordinators well within this time. */
    static final Duration PATIENCE = Duration.ofSeconds(15);

    /** Longer than a client waits for the leader before it asks a follower again. */
    private static final Duration BETWEEN_REDIRECTS = Duration.ofSeconds(45);

    private static final int LEAST_REDIRECTS = 3;

    record Successor(String name, String reason) {}

    private final Set<String> listed;
    private final Map<String, Peer> peers = new HashMap<>();
    private long ownRequests;

    /** @param listed only these sites count, so that a list which is being edited moves no lead */
    SuccessorChoice(Set<String> listed) {
        this.listed = listed;
    }

    /** @param jobs the sites of each running job */
    Optional<Successor> after(Candidacy own, Map<String, Candidacy> answers, List<Set<String>> jobs, long nanos) {
        boolean reached = own.requests() != ownRequests;
        ownRequests = own.requests();
        peers.keySet().retainAll(answers.keySet());
        answers.forEach((name, answer) -> {
            Peer peer = peers.computeIfAbsent(name, _ -> new Peer(name, answer.redirects(), nanos));
            peer.noteAdvantage(
                    new Advantage(servedBy(answer, jobs) - servedBy(own, jobs), heardBy(answer) - heardBy(own)), nanos);
            peer.noteRedirects(answer.redirects(), reached, nanos);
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
        private long redirects;

        /** The polls that found new redirects, since an analyst last reached the leader. */
        private int inVain;

        private long firstInVainAt;
        private long lastInVainAt;

        Peer(String name, long redirects, long nanos) {
            this.name = name;
            this.redirects = redirects;
            this.lastInVainAt = nanos;
        }

        void noteAdvantage(Advantage now, long nanos) {
            if (advantage.sign() <= 0) {
                aheadSince = nanos;
            }
            advantage = now;
        }

        void noteRedirects(long count, boolean leaderWasReached, long nanos) {
            if (leaderWasReached || nanos - lastInVainAt > BETWEEN_REDIRECTS.toNanos()) {
                inVain = 0;
            }
            if (count > redirects && !leaderWasReached) {
                if (inVain++ == 0) {
                    firstInVainAt = nanos;
                }
                lastInVainAt = nanos;
            }
            redirects = count;
        }

        Optional<String> reasonToLead(long nanos) {
            if (advantage.sign() > 0 && nanos - aheadSince >= PATIENCE.toNanos()) {
                return Optional.of(
                        advantage.jobs() > 0
                                ? "it hears all the sites of %d more jobs".formatted(advantage.jobs())
                                : "it hears %d more of the sites".formatted(advantage.sites()));
            }
            return advantage.sign() >= 0
                            && inVain >= LEAST_REDIRECTS
                            && lastInVainAt - firstInVainAt >= PATIENCE.toNanos()
                    ? Optional.of("the analysts that it sends here do not arrive")
                    : Optional.empty();
        }
    }
}
