package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.masked.MaskedTraffic;
import org.larkspur.planner.rewrite.MaterializationPolicy;
import org.larkspur.planner.rewrite.SiteGroups;

/** Prices a forecast under a set of decisions. It remembers the rates that it first saw, so that prices compare. */
public final class CostModel {
    private static final double CENTRAL_FLOPS_PER_SECOND = 3e9;
    private static final int FRAMING_BYTES = 120;

    /** What any round trip costs beside the wire: the gate, the boundary log's sync, and waking each node's threads. */
    private static final double SECONDS_OF_A_TRIP = 0.01;

    /** A scout's round trip is well spent where the table that it may spare takes this many on the wire. */
    private static final double TRIPS_WORTH_A_SCOUT = 16;

    private final SiteGroups groups;
    private final Conditions conditions;
    private final Map<Integer, Map<FederationMap, GroupRates>> paces = new HashMap<>();
    private final Map<Coverage, Boolean> shared = new HashMap<>();

    public CostModel(SiteGroups groups, Conditions conditions) {
        this.groups = groups;
        this.conditions = conditions;
    }

    /** @param batched whether the aggregates of a round share a round trip */
    public Estimate estimate(
            Forecast forecast,
            Function<CallSite, GramDecision> decisions,
            MaterializationPolicy residence,
            boolean batched) {
        Bill bill = new Bill(forecast.columnsKept().get(residence));
        for (List<Ask> round : forecast.rounds()) {
            for (Ask ask : round) {
                bill.charge(ask, decisions.apply(ask.origin()), ask.scans().get(residence));
                if (!batched) {
                    bill.endRound();
                }
            }
            bill.endRound();
        }
        return bill.total();
    }

    /** The seconds of one round trip that does this work alone. */
    public double seconds(List<Load> loads) {
        Bill bill = new Bill(0);
        bill.round.addAll(loads);
        bill.endRound();
        return bill.seconds;
    }

    public Load loadOf(Coverage table) {
        Fragment.Moments moments = localized(table);
        Load load = Load.ofTable(table, groups.of(moments.cohort().base()));
        return shared.computeIfAbsent(table, _ -> conditions.shares(moments)) ? load.confirmed() : load;
    }

    /** Whether the table has yet to cross the link, and will take long to. */
    public boolean isWorthScouting(Coverage table) {
        GroupRates pace = paceOf(groups.of(localized(table).cohort().base()), 0);
        double wireTime = pace.sites() * table.cells() * Double.BYTES * pace.secondsPerByte();
        return pace.sites() > 1
                && wireTime > TRIPS_WORTH_A_SCOUT * (pace.roundTripSeconds() + SECONDS_OF_A_TRIP)
                && loadOf(table).cellsOut() > 0;
    }

    private Fragment.Moments localized(Coverage table) {
        return (Fragment.Moments) groups.localize(table.fragment()).orElseThrow();
    }

    private GroupRates paceOf(FederationMap group, int columnsHeld) {
        return paces.computeIfAbsent(columnsHeld, _ -> new IdentityHashMap<>())
                .computeIfAbsent(group, _ -> GroupRates.of(group, conditions, columnsHeld));
    }

    private final class Bill {
        private final int columnsKept;
        private final Set<TableKey> atCentre = new HashSet<>();
        private final Set<TableKey> atSites = new HashSet<>();
        private final List<Load> round = new ArrayList<>();
        private final MaskedTraffic masked = new MaskedTraffic();
        private final MaskedTraffic counts = new MaskedTraffic();
        private long roundTrips;
        private long bytesFromSites;
        private long bytesToSites;
        private long passes;
        private long mostRows;
        private double latency;
        private double seconds;
        private boolean scans;
        private boolean roundHasATable;
        private boolean needsVouching;

        Bill(int columnsKept) {
            this.columnsKept = columnsKept;
        }

        void charge(Ask ask, GramDecision decision, List<Load> scan) {
            GramPlace place = ask.allows(decision.place()) ? decision.place() : GramPlace.SCAN;
            switch (ask.allows(place) ? place : GramPlace.CENTRE) {
                case SCAN -> {
                    round.addAll(scan);
                    scans = true;
                }
                case SITES -> keep(ask.atSites().orElseThrow());
                case CENTRE -> ask.needs().forEach(need -> combine(need, decision, ask.couldKeep(need)));
            }
        }

        private void combine(Coverage need, GramDecision decision, boolean couldStay) {
            boolean squared = decision.sumsFromSquare() && need.key().isMargin();
            if (atCentre.add(squared ? need.key().square() : need.key())) {
                Coverage table = decision.tableFor(need, groups);
                if (couldStay && isWorthScouting(table)) {
                    roundTrips++;
                    seconds += paceOf(loadOf(table).group(), 0).roundTripSeconds() + SECONDS_OF_A_TRIP;
                }
                build(table);
            }
            seconds += 4 * need.cells() / CENTRAL_FLOPS_PER_SECOND;
        }

        private void keep(KeptTables tables) {
            for (Coverage need : tables.kept()) {
                if (atSites.add(need.key())) {
                    Load table = loadOf(need.whole());
                    round.add(table.unsent());
                    // A second pass chooses the rows by which the gate will judge each product.
                    seconds += table.columnsRead() * paceOf(table.group(), 0).secondsPerColumn();
                    passes += table.columnsRead() > 0 ? 1 : 0;
                }
            }
            tables.combined().stream().filter(need -> atCentre.add(need.key())).forEach(need -> build(need.rounded()));
            round.addAll(tables.traffic());
        }

        private void build(Coverage table) {
            roundHasATable = true;
            if (groups.together(table.key().datasets())) {
                round.add(loadOf(table));
                return;
            }
            MaskedProduct product = MaskedProduct.of(table.fragment(), groups).orElseThrow();
            if (!shared.computeIfAbsent(table, _ -> conditions.holds(product))) {
                masked.add(product);
                counts.addCountOf(product);
            }
            round.add(Load.ofTable(table, product.callers()).confirmed());
        }

        void endRound() {
            if (round.isEmpty()) {
                return;
            }
            double trip = 0;
            double reading = 0;
            for (Load load : round) {
                GroupRates pace = paceOf(load.group(), columnsKept);
                long out = pace.sites() * (long) (load.cellsOut() * Double.BYTES + FRAMING_BYTES);
                long in = pace.sites() * (long) (load.cellsIn() * Double.BYTES + FRAMING_BYTES);
                trip = Math.max(trip, pace.roundTripSeconds());
                reading = Math.max(reading, load.columnsRead() * pace.secondsPerColumn());
                seconds += load.flopsPerRow() * pace.secondsPerFlop()
                        + load.columnsKept() * pace.secondsPerKeptColumn()
                        + (out + in) * pace.secondsPerByte();
                bytesFromSites += out;
                bytesToSites += in;
                mostRows = Math.max(mostRows, pace.mostRows());
            }
            roundTrips++;
            passes += reading > 0 ? 1 : 0;
            seconds += trip + SECONDS_OF_A_TRIP + reading;
            latency = Math.max(latency, trip);
            needsVouching |= !roundHasATable;
            roundHasATable = false;
            round.clear();
        }

        /** Adds the round trip that pins the versions, and one in which sites vouch for what they read, unless they did with a table. */
        Estimate total() {
            int formalities = needsVouching ? 2 : 1;
            double wireTime = masked.seconds(conditions::rates);
            return new Estimate(
                    roundTrips + formalities,
                    bytesFromSites,
                    bytesToSites,
                    passes,
                    scans ? mostRows * columnsKept * Double.BYTES : 0,
                    seconds + formalities * latency + wireTime,
                    masked.bytes(),
                    wireTime,
                    counts.bytes(),
                    counts.seconds(conditions::rates));
        }
    }
}
