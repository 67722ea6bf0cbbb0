package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.masked.CheckedCopies;
import org.larkspur.planner.masked.JoinedTally;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.masked.MaskedTraffic;
import org.larkspur.planner.physical.PlanNode;

/** Adds up what a plan's nodes cost, one round trip at a time. */
public final class CostTally {
    private static final double CENTRAL_FLOPS_PER_SECOND = 3e9;
    private static final int FRAMING_BYTES = 120;

    /** Work for the sites in the open round trip, and the nodes whose arithmetic and whose traffic it is. */
    private record Item(Load load, PlanNode worker, PlanNode sender) {}

    private final CostModel costs;
    private final int columnsKept;
    private final BiConsumer<PlanNode, Estimate> itemize;
    private final Set<TableKey> atCentre = new HashSet<>();
    private final Set<TableKey> atSites = new HashSet<>();
    private final List<Item> round = new ArrayList<>();
    private final Map<Fragment.Moments, MaskedProduct> unbuilt = new HashMap<>();
    private final JoinedTally joined = new JoinedTally();
    private Estimate total = Estimate.ZERO;
    private long mostRows;
    private double latency;
    private boolean scans;
    private boolean roundHasATable;
    private boolean needsVouching;

    /**
     * @param columnsKept the most row-length columns that the plan holds at once
     * @param itemize hears of each time that a node runs. Nodes that share a pass or a round trip share its seconds
     */
    public CostTally(CostModel costs, int columnsKept, BiConsumer<PlanNode, Estimate> itemize) {
        this.costs = costs;
        this.columnsKept = columnsKept;
        this.itemize = itemize;
    }

    /**
     * Runs a node once in the open round trip. Guards are taken to hold.
     *
     * @param passes the loads of its scans this time, since a recipe may grow from one iteration to the next
     */
    public void charge(PlanNode node, Iterator<Load> passes) {
        switch (node) {
            case PlanNode.Combine combine
            when combine.partials() instanceof PlanNode.Multiply multiply -> {
                multiply.inputs().forEach(this::keep);
                round.add(new Item(
                        Load.ofKeptProduct(
                                (Fragment.KeptGramProduct) multiply.fragment(),
                                multiply.map().getFirst()),
                        multiply,
                        node));
            }
            case PlanNode.Combine combine
            when combine.partials() instanceof PlanNode.JoinedPass pass -> {
                if (pass.fragment() instanceof Fragment.LogitFit fit) {
                    joined.addFit(pass.sum(), fit.hessian());
                } else {
                    joined.addGradient(pass.sum());
                }
                int cols = pass.fragment().resultRows();
                round.add(new Item(new Load(pass.sum().rows().callers(), 0, cols, 0, 4.0 * cols, cols), pass, node));
            }
            case PlanNode.Combine combine -> {
                scans = true;
                round.add(new Item(passes.next(), combine.partials(), node));
            }
            case PlanNode.Table table -> build(table);
            default -> {
                node.inputs().forEach(input -> charge(input, passes));
                double cells = node instanceof PlanNode.Contract contract
                        ? contract.tables().stream()
                                .mapToLong(table -> table.need().cells())
                                .sum()
                        : 0;
                add(node, Estimate.of(0, 0, 4 * cells / CENTRAL_FLOPS_PER_SECOND));
            }
        }
    }

    private void add(PlanNode node, Estimate estimate) {
        itemize.accept(node, estimate);
        total = total.plus(estimate);
    }

    private void keep(PlanNode.KeptTable kept) {
        if (atSites.add(kept.table().key())) {
            Load table = costs.loadOf(kept.table());
            round.add(new Item(table.unsent(), kept.inputs().getFirst(), kept));
            // A second pass chooses the rows by which the gate will judge each product.
            double seconds =
                    table.columnsRead() * costs.ratesOf(table.group(), 0).secondsPerColumn();
            total = total.plus(Estimate.of(0, table.columnsRead() > 0 ? 1 : 0, seconds));
        }
    }

    private void build(PlanNode.Table table) {
        if (!atCentre.add(table.extent().key())) {
            return;
        }
        roundHasATable = true;
        Optional<MaskedProduct> product = costs.maskedProductOf(table.extent());
        if (product.isPresent() && !costs.holds(table.extent(), product.get())) {
            unbuilt.put(table.extent().fragment(), product.get());
        }
        Load load = product.map(
                        built -> Load.ofTable(table.extent(), built.callers()).confirmed())
                .orElseGet(() -> costs.loadOf(table.extent()));
        round.add(new Item(load, table.source().partials(), table.source()));
    }

    public void endRound() {
        if (round.isEmpty()) {
            return;
        }
        double trip = 0;
        double reading = 0;
        int readers = 0;
        for (Item item : round) {
            GroupRates rates = costs.ratesOf(item.load.group(), columnsKept);
            trip = Math.max(trip, rates.secondsOfATrip());
            reading = Math.max(reading, item.load.columnsRead() * rates.secondsPerColumn());
            readers += item.load.columnsRead() > 0 ? 1 : 0;
            latency = Math.max(latency, rates.roundTripSeconds());
            mostRows = Math.max(mostRows, rates.mostRows());
        }
        for (Item item : round) {
            Load load = item.load;
            GroupRates rates = costs.ratesOf(load.group(), columnsKept);
            long out = rates.sites() * (long) (load.cellsOut() * Double.BYTES + FRAMING_BYTES);
            long in = rates.sites() * (long) (load.cellsIn() * Double.BYTES + FRAMING_BYTES);
            Estimate work = Estimate.of(
                    0,
                    0,
                    load.flopsPerRow() * rates.secondsPerFlop() + load.columnsKept() * rates.secondsPerKeptColumn());
            Estimate traffic = Estimate.ofTraffic(out, in, (out + in) * rates.secondsPerByte());
            itemize.accept(
                    item.worker, load.columnsRead() > 0 ? work.plus(Estimate.of(0, 1, reading / readers)) : work);
            itemize.accept(item.sender, traffic.plus(Estimate.of(1, 0, trip / round.size())));
            total = total.plus(work).plus(traffic);
        }
        total = total.plus(Estimate.of(1, readers > 0 ? 1 : 0, trip + reading));
        needsVouching |= !roundHasATable;
        roundHasATable = false;
        joined.endRound();
        round.clear();
    }

    /** The seconds of the round trips so far. */
    public double seconds() {
        return total.seconds();
    }

    /** Adds the round trip that pins the versions, and one in which sites vouch for what they read, unless they did with a table. */
    public Estimate total() {
        int formalities = needsVouching ? 2 : 1;
        MaskedTraffic masked = new MaskedTraffic();
        int perturbedRuns = Load.perturbedRunsFor(total.passes());
        unbuilt.forEach((table, product) -> masked.add(product, CheckedCopies.of(table, perturbedRuns)));
        joined.addTo(masked, 1 + perturbedRuns, costs.optIns());
        double waits = (formalities + joined.roundTrips(1 + perturbedRuns)) * latency;
        double wireTime = masked.seconds(costs::ratesOf);
        long memory = scans ? mostRows * columnsKept * Double.BYTES : 0;
        return total.plus(new Estimate(formalities, 0, 0, 0, memory, waits + wireTime, masked.bytes(), wireTime));
    }
}
