package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;

class SlowSitesTest {
    private static final Set<SiteId> NORTH = Set.of(new SiteId("north"));
    private static final Set<SiteId> SOUTH = Set.of(new SiteId("south"));
    private static final Set<SiteId> WEST = Set.of(new SiteId("west"));

    @Test
    void noJobGivesWayToOneThatWouldWaitForTheSameSite() {
        assertThat(examined(90, 0, List.of(Set.of(new SiteId("north"), new SiteId("south"))))
                        .isEmpty())
                .isTrue();
    }

    @Test
    void twoSlowSitesDoNotHideEachOther() {
        SlowSites slow = examined(45, 45, List.of(WEST));

        assertThat(List.of(NORTH, SOUTH, WEST)).map(slow::areAmong).containsExactly(true, true, false);
        assertThat(slow.givingWay()).hasSize(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 1000})
    void twoSitesWithBacklogsComeToRest(int places) {
        int north = places;
        for (int second = 0; second < 3; second++) {
            SlowSites slow = examined(north, places - north, List.of(NORTH, SOUTH));
            assertThat(slow.areAmong(SOUTH)).isFalse();
            north -= slow.givingWay().size();
        }

        assertThat(examined(north, places - north, List.of(NORTH, SOUTH)).givingWay())
                .isEmpty();
        assertThat(north).isBetween(Math.max(1, places / 3), Math.max(1, 2 * places / 3));
    }

    private static SlowSites examined(int atNorth, int atSouth, List<Set<SiteId>> needs) {
        List<SlowSites.Holder> holders = new ArrayList<>();
        for (int i = 0; i < atNorth + atSouth; i++) {
            holders.add(new SlowSites.Holder(new JobId("job-" + i), i < atNorth ? NORTH : SOUTH, 1));
        }
        SlowSites slow = new SlowSites();
        slow.examine(holders, needs);
        return slow;
    }
}
