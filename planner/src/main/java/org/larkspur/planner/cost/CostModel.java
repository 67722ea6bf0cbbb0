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
import org.larkspur.planner.rewrite.Residence;
import org.larkspur.planner.rewrite.SiteGroups;

/** Prices a forecast under a set of decisions. It remembers the rates that it first saw, so that prices compare. */
public final class CostModel {
    private static final double CENTRAL_FLOPS_PER_SECOND = 3e9;
    private static final int FRAMING_BYTES = 120;

    /** What any round trip costs beside the wire: the gate, the boundary log's sync, and waking each node's threads. */
    private static final double SECONDS_OF_A_TRIP = 0.01;

    /** The twins ask again, of the smallest sites at least, whatever rests on broadcast values. */
    private static final double TRAFFIC_WITH_TWINS = 1.5;

    private final SiteGroups groups;
    private final Conditions conditions;
    private final Map<FederationMap, Pace> paces = new IdentityHashMap<>();
    private final Map<Coverage, Boolean> shared = new HashMap<>();

    public CostModel(SiteGroups groups, Conditions conditions) {
        this.groups = groups;
        this.conditions = conditions;
    }

    /** @param batched whether the aggregates of a round share a round trip */
    public Estimate estimate(
            Forecast forecast, Function<CallSite, GramDecision> decisions, Residence residence, boolean batched) {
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
        Fragment.Moments moments =
                (Fragment.Moments) groups.localize(table.fragment()).orElseThrow();
        Load load = Load.ofTable(table, groups.of(moments.cohort().base()));
        return shared.computeIfAbsent(table, _ -> conditions.shares(moments)) ? load.confirmed() : load;
    }

    private Pace paceOf(FederationMap group) {
        return paces.computeIfAbsent(group, _ -> Pace.of(group, conditions));
    }

    private final class Bill {
        private final int columnsKept;
        private final Set<TableKey> atCentre = new HashSet<>();
        private final Set<TableKey> atSites = new HashSet<>();
        private final List<Load> round = new ArrayList<>();
        private final MaskedTraffic masked = new MaskedTraffic();
        private long roundTrips;
        private long bytesFromSites;
        private long bytesToSites;
        private long passes;
        private long mostRows;
        private double latency;
        private double seconds;
        private boolean scans;
        private boolean takesPlainAnswers;

        Bill(int columnsKept) {
            this.columnsKept = columnsKept;
        }

        void charge(Ask ask, GramDecision decision, List<Load> scan) {
            GramPlace place = ask.allows(decision.place()) ? decision.place() : GramPlace.SCAN;
            switch (ask.allows(place) ? place : GramPlace.CENTRE) {
                case SCAN -> {
                    round.addAll(scan);
                    scans = true;
                    takesPlainAnswers = true;
                }
                case SITES -> keep(ask.atSites().orElseThrow());
                case CENTRE -> {
                    for (Coverage need : ask.needs()) {
                        boolean squared =
                                decision.sumsFromSquare() && need.key().isMargin();
                        if (atCentre.add(squared ? need.key().square() : need.key())) {
                            build(decision.tableFor(need, groups));
                        }
                        seconds += 4 * need.cells() / CENTRAL_FLOPS_PER_SECOND;
                    }
                }
            }
        }

        private void keep(KeptTables tables) {
            for (Coverage need : tables.kept()) {
                if (atSites.add(need.key())) {
                    Load table = loadOf(need.whole());
                    round.add(table.unsent());
                    // A second lap chooses the rows by which the gate will judge each product.
                    seconds += table.columnsRead() * paceOf(table.group()).secondsPerColumn();
                }
            }
            tables.combined().stream().filter(need -> atCentre.add(need.key())).forEach(need -> build(need.rounded()));
            round.addAll(tables.traffic());
            takesPlainAnswers = true;
        }

        private void build(Coverage table) {
            if (groups.together(table.key().datasets())) {
                round.add(loadOf(table));
                return;
            }
            MaskedProduct product = MaskedProduct.of(table.fragment(), groups).orElseThrow();
            if (!shared.computeIfAbsent(table, _ -> conditions.holds(product))) {
                masked.add(product);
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
                Pace pace = paceOf(load.group());
                long out = pace.sites() * (load.cellsOut() * Double.BYTES + FRAMING_BYTES);
                long in = pace.sites() * (load.cellsIn() * Double.BYTES + FRAMING_BYTES);
                trip = Math.max(trip, pace.roundTripSeconds());
                if (load.columnsRead() > 0) {
                    reading = Math.max(
                            reading,
                            load.columnsRead() * pace.secondsPerColumn() + columnsKept * pace.secondsPerKeptColumn());
                }
                double onTheWire = (out + in) * (load.cellsIn() > 0 ? TRAFFIC_WITH_TWINS : 1);
                seconds += load.flopsPerRow() * pace.secondsPerFlop() + onTheWire * pace.secondsPerByte();
                bytesFromSites += out;
                bytesToSites += in;
                mostRows = Math.max(mostRows, pace.mostRows());
            }
            roundTrips++;
            passes += reading > 0 ? 1 : 0;
            seconds += trip + SECONDS_OF_A_TRIP + reading;
            latency = Math.max(latency, trip);
            round.clear();
        }

        /** Adds the round trip that pins the versions, and the one in which sites vouch for what they read. */
        Estimate total() {
            int formalities = takesPlainAnswers ? 2 : 1;
            double wireTime = masked.seconds(conditions::rates);
            return new Estimate(
                    roundTrips + formalities,
                    bytesFromSites,
                    bytesToSites,
                    passes,
                    scans ? mostRows * columnsKept * Double.BYTES : 0,
                    seconds + formalities * latency + wireTime,
                    masked.bytes(),
                    wireTime);
        }
    }
}
