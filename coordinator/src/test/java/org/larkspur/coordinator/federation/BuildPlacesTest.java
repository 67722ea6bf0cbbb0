package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.masked.Pairing;

@Timeout(60)
class BuildPlacesTest {
    private final BuildPlaces places = new BuildPlaces();

    @Test
    void theBuildsOfASiteThatIsAwayGiveUpTheirPartnersPlacesOnce() throws Exception {
        List<BuildPlaces.Held> norths = takeAllFor("north");

        places.takeBackFrom(new SiteId("north")::equals);
        List<BuildPlaces.Held> souths = takeAllFor("south");
        norths.forEach(BuildPlaces.Held::close);

        FutureTask<BuildPlaces.Held> oneMore = new FutureTask<>(() -> places.take(pairingOf("west")));
        Thread waiter = Thread.ofPlatform().daemon().start(oneMore);
        while (waiter.getState() != Thread.State.WAITING && !oneMore.isDone()) {
            Thread.sleep(1);
        }
        assertThat(oneMore).isNotDone();
        souths.getFirst().close();
        oneMore.get().close();
    }

    private List<BuildPlaces.Held> takeAllFor(String lender) throws InterruptedException {
        List<BuildPlaces.Held> held = new ArrayList<>();
        while (held.size() < 20) {
            held.add(places.take(pairingOf(lender)));
        }
        return held;
    }

    private static Pairing pairingOf(String lender) {
        return new Pairing(partyOf(lender), partyOf("partner"), new RowAlignment.ByKeys(new SiteId(lender), 0, 100));
    }

    private static Pairing.Party partyOf(String site) {
        DatasetName data = new DatasetName("data");
        Fragment.Moments side =
                new Fragment.Moments(Cohort.allOf(data), RowExpr.source(data, 1), RowExpr.ONE, RowExpr.ONE);
        return new Pairing.Party(new SiteId(site), new DataVersion("v"), side, 50);
    }
}
