package org.larkspur.protocol.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;

class AnnouncementTest {
    private static final SiteId SITE = new SiteId("lender-01");
    private final Wire.Announcement.Builder sent =
            Wire.Announcement.newBuilder().setVersion("v1");

    @Test
    void oneThatTheNextLeaderCouldNotReadIsNotKept() {
        sent.addHoldings(
                Wire.Holding.newBuilder().setDataset("loans").addAllColumns(Collections.nCopies(1_000_000, "")));

        assertThatThrownBy(Announcement.decode(SITE, sent.build())::bounded).hasMessageContaining("too many fields");
    }

    @Test
    void oneWhoseNamesAloneAreTooManyIsNotKept() {
        for (int i = 0; i < 30_000; i++) {
            sent.addHoldings(
                    Wire.Holding.newBuilder().setDataset("%0120d".formatted(i)).addColumns("a"));
        }

        assertThatThrownBy(Announcement.decode(SITE, sent.build())::bounded).hasMessageContaining("too large to keep");
    }
}
