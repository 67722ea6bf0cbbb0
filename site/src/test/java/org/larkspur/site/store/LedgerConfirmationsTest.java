package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.larkspur.algebra.id.DatasetName;

class LedgerConfirmationsTest {
    @Test
    @Timeout(60)
    void aProposalEndsWithTheSitesLinksAndSaysWhy() {
        LedgerConfirmations confirmations = new LedgerConfirmations();
        confirmations.requireWithin(Duration.ofHours(1));
        confirmations.announceBy(() -> Thread.startVirtualThread(confirmations::linksHaveClosed));

        assertThatThrownBy(() -> confirmations.propose(List.of(new DatasetName("cards"))))
                .hasMessageContaining("the site is stopping or restarting");
    }

    @Test
    @Timeout(60)
    void aProposalThatAHolderHasNotStoredNamesThatHolder() {
        LedgerConfirmations confirmations = new LedgerConfirmations();
        confirmations.requireWithin(Duration.ZERO);
        confirmations.announceBy(() -> confirmations.awaits("north"));

        assertThatThrownBy(() -> confirmations.propose(List.of(new DatasetName("cards"))))
                .hasMessageContaining("nothing was published, since north has yet to");
    }
}
