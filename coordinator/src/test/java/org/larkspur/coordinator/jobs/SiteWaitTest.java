package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Absence;

class SiteWaitTest {
    private static final SiteId NORTH = new SiteId("north");

    /** The clock has been set back, so the job seems to have no age. */
    @Test
    void aWaitEndsOnTimeWhateverTheWallClockSays() {
        JobError failure = new JobError("SITE_UNREACHABLE", "north is away", null, "", null);
        SiteWait wait = new SiteWait(failure, Set.of(NORTH), Duration.ofMinutes(5), 0, 0);

        assertThat(nextAfter(wait, 299)).isEqualTo(SiteWait.Next.WAIT);
        assertThat(nextAfter(wait, 301)).isEqualTo(SiteWait.Next.GIVE_UP);
    }

    private static SiteWait.Next nextAfter(SiteWait wait, int seconds) {
        Duration waited = Duration.ofSeconds(seconds);
        return wait.next(List.of(new Absence(NORTH, waited.plusSeconds(15))), Duration.ZERO, waited.toNanos());
    }
}
