package org.larkspur.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.coordinator.ledger.Succession.Candidacy;

/**
 * Decides from a leader's polls whether a peer should lead instead: one that has heard more sites for a while, or one that keeps
 * sending on analysts who never arrive. The lead never goes to a peer that hears fewer sites, so it cannot go round in a circle.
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

    Optional<Successor> after(Candidacy own, Map<String, Candidacy> answers, long nanos) {
        boolean reached = own.requests() != ownRequests;
        ownRequests = own.requests();
        peers.keySet().retainAll(answers.keySet());
        answers.forEach((name, answer) -> {
            Peer peer = peers.computeIfAbsent(name, _ -> new Peer(name, answer.redirects(), nanos));
            peer.noteSites(heardBy(answer) - heardBy(own), nanos);
            peer.noteRedirects(answer.redirects(), reached, nanos);
        });
        return peers.values().stream()
                .sorted(Comparator.comparingLong(peer -> -peer.moreSites))
                .flatMap(peer -> peer.reasonToLead(nanos).map(reason -> new Successor(peer.name, reason)).stream())
                .findFirst();
    }

    void forget() {
        peers.clear();
    }

    private long heardBy(Candidacy coordinator) {
        return coordinator.sites().stream().filter(listed::contains).count();
    }

    private static final class Peer {
        private final String name;
        private long moreSites;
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

        void noteSites(long more, long nanos) {
            if (moreSites <= 0) {
                aheadSince = nanos;
            }
            moreSites = more;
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
            if (moreSites > 0 && nanos - aheadSince >= PATIENCE.toNanos()) {
                return Optional.of("it hears %d more of the sites".formatted(moreSites));
            }
            return moreSites >= 0 && inVain >= LEAST_REDIRECTS && lastInVainAt - firstInVainAt >= PATIENCE.toNanos()
                    ? Optional.of("the analysts that it sends here do not arrive")
                    : Optional.empty();
        }
    }
}
