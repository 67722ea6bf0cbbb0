package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.ledger.Succession.Candidacy;

class LeadReviewTest {
    private static final Set<String> SITES = Set.of("lender-01");

    private volatile List<Node> hearing = List.of();

    @Test
    void theLeadGoesToWhereTheSitesAreHeard(@TempDir Path folder) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node first = cluster.leader();
            Node second = cluster.others(first).getLast();
            List<LeadReview> reviews = cluster.nodes.stream().map(this::review).toList();
            try {
                hearing = List.of(second);
                await().until(second::leads);

                await().until(() -> first.ada().withRelay().get("/v1/jobs").status() == 200);
                assertThat(second.leads()).isTrue();
            } finally {
                reviews.forEach(LeadReview::close);
            }
        }
    }

    /** On a clock that runs eight times too fast. */
    private LeadReview review(Node node) {
        return new LeadReview(
                node.ledger,
                SITES,
                () -> Optional.of(new Candidacy(hearing.contains(node) ? SITES : Set.of())),
                List::of,
                () -> 8 * System.nanoTime());
    }
}
