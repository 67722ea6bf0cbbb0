package org.larkspur.planner.cost;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.SiteGroups;

/** The prices that a {@link CostTally} is made with. It remembers the conditions as it first saw them, so that bills compare. */
public final class CostModel {
    private static final int TABLES_REMEMBERED = 1 << 14;

    private static final int PASSES_OF_A_PREDICTION = 10;
    private static final int RANK_OF_A_PATH = 40;

    private final SiteGroups groups;
    private final Conditions conditions;
    private final Map<Integer, Map<FederationMap, GroupRates>> rates = new HashMap<>();
    private final Lru<Lineage, Boolean> shared = new Lru<>(TABLES_REMEMBERED);

    public CostModel(SiteGroups groups, Conditions conditions) {
        this.groups = groups;
        this.conditions = conditions;
    }

    /** The seconds of one round trip that runs this node alone. */
    public double seconds(PlanNode node, List<Load> passes) {
        CostTally tally = new CostTally(this, 0, (_, _) -> {});
        tally.charge(node, passes.iterator());
        tally.endRound();
        return tally.seconds();
    }

    /** Of running a descent ahead: the design's X'X, the passes of the guess, and one over the whole path. */
    public Estimate ofPrediction(RowExpr design, long turns) {
        GroupRates group = ratesOf(groups.mapOf(design.datasets()).getFirst(), 0);
        int cols = design.cols();
        long rank = Math.min(turns, RANK_OF_A_PATH);
        long out = (long) group.sites() * Double.BYTES * (cols * (cols / 2 + 2 * rank + turns));
        long in = (long) group.sites() * Double.BYTES * rank * (3L * cols + turns);
        double flops = (double) cols * cols + 8.0 * rank * cols + 4.0 * Math.min(rank * (cols + turns), turns * cols);
        double ofPass = group.secondsOfATrip() + cols * group.secondsPerColumn();
        return Estimate.of(
                        PASSES_OF_A_PREDICTION,
                        PASSES_OF_A_PREDICTION,
                        PASSES_OF_A_PREDICTION * ofPass + flops * group.secondsPerFlop())
                .plus(Estimate.ofTraffic(out, in, (out + in) * group.secondsPerByte()));
    }

    Load loadOf(Coverage table) {
        Fragment.Moments moments =
                (Fragment.Moments) groups.localize(table.fragment()).orElseThrow();
        Load load = Load.ofTable(table, groups.of(moments.cohort().base()));
        return once(moments, () -> conditions.shares(moments)) ? load.confirmed() : load;
    }

    /** Empty if one group of sites can build the table. */
    Map<SiteId, MaskedTerms> optIns() {
        return groups.optIns();
    }

    Optional<MaskedProduct> maskedProductOf(Coverage table) {
        return groups.together(table.key().datasets()) ? Optional.empty() : MaskedProduct.of(table.fragment(), groups);
    }

    boolean holds(Coverage table, MaskedProduct product) {
        return once(table.fragment(), () -> conditions.holds(product));
    }

    private boolean once(Fragment table, Supplier<Boolean> isShared) {
        Lineage name = table.lineage();
        return shared.find(name).orElseGet(() -> shared.keep(name, isShared.get()));
    }

    SiteRates ratesOf(SiteId site) {
        return conditions.rates(site);
    }

    GroupRates ratesOf(FederationMap group, int columnsHeld) {
        return rates.computeIfAbsent(columnsHeld, _ -> new IdentityHashMap<>())
                .computeIfAbsent(group, _ -> GroupRates.of(group, conditions, columnsHeld));
    }
}
