package org.larkspur.coordinator.batching;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;

/** Puts each job that keeps scanning into a batch. It changes when a step is sent, and nothing else. */
public final class StepBatching {
    /** A short job is over by then, and never waits for anyone. */
    private static final int TRIPS_ALONE = 3;

    private final Consortium consortium;
    private final BatchClock clock;
    private final Map<Set<SiteId>, BatchScheduler> schedulers = new ConcurrentHashMap<>();

    public StepBatching(Consortium consortium, BatchClock clock) {
        this.consortium = consortium;
        this.clock = clock;
    }

    /** The same federation, whose round trips travel with other jobs'. Closing it closes both. */
    public Federation escort(Federation federation) {
        return new Escorted(federation);
    }

    /** Tables of moments take many times as long as a gradient, and a product with a kept table takes no pass. */
    private static boolean isOnePass(Work work) {
        return work.fragments().stream().allMatch(fragment -> switch (fragment) {
            case Fragment.Sums _, Fragment.Cross _, Fragment.Extremes _ -> true;
            case Fragment.Moments _, Fragment.KeptGramProduct _ -> false;
        });
    }

    private final class Escorted implements Federation {
        private final Federation alone;
        private Set<SiteId> sites = Set.of();
        private BatchScheduler.Seat seat;
        private int passesInARow;
        private long lastTrip;
        private long onTheWire;

        Escorted(Federation alone) {
            this.alone = alone;
        }

        @Override
        public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException {
            if (!work.keySet().equals(sites) || !work.values().stream().allMatch(StepBatching::isOnePass)) {
                getOff();
                sites = Set.copyOf(work.keySet());
            } else if (++passesInARow >= TRIPS_ALONE) {
                if (seat == null) {
                    getOn(work.values().iterator().next().fragments().getFirst().cohort());
                }
                seat.awaitDeparture(lastTrip, onTheWire);
            }
            long start = clock.nanos();
            Map<SiteId, List<Answer>> answers = alone.exchange(work);
            lastTrip = clock.nanos() - start;
            return answers;
        }

        private void getOn(Cohort cohort) {
            onTheWire = (long) (1e9
                    * sites.stream()
                            .mapToDouble(site -> consortium.rates(site).roundTripSeconds())
                            .max()
                            .orElseThrow());
            seat = schedulers
                    .computeIfAbsent(sites, to -> new BatchScheduler(clock, steps -> consortium.herald(to, steps)))
                    .join(cohort.lineage());
        }

        private void getOff() {
            if (seat != null) {
                seat.leave();
                seat = null;
            }
            passesInARow = 0;
        }

        @Override
        public void verify() throws InterruptedException {
            getOff();
            alone.verify();
        }

        @Override
        public Catalog catalog() {
            return alone.catalog();
        }

        @Override
        public Map<SiteId, DataVersion> versions() {
            return alone.versions();
        }

        @Override
        public Traffic traffic() {
            return alone.traffic();
        }

        @Override
        public void close() {
            getOff();
            alone.close();
        }
    }
}
