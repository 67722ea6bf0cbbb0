package org.larkspur.planner.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.Patch;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.physical.PlanNode.Assemble;
import org.larkspur.planner.physical.PlanNode.Assume;
import org.larkspur.planner.physical.PlanNode.Combine;
import org.larkspur.planner.physical.PlanNode.Contract;
import org.larkspur.planner.physical.PlanNode.Failure;
import org.larkspur.planner.physical.PlanNode.Guard;
import org.larkspur.planner.physical.PlanNode.KeptTable;
import org.larkspur.planner.physical.PlanNode.Multiply;
import org.larkspur.planner.physical.PlanNode.Premise;
import org.larkspur.planner.physical.PlanNode.Refuse;
import org.larkspur.planner.physical.PlanNode.Result;
import org.larkspur.planner.physical.PlanNode.Risk;
import org.larkspur.planner.physical.PlanNode.Scan;
import org.larkspur.planner.physical.PlanNode.Table;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/**
 * Builds the nodes that answer an aggregate under the planner's choices. Each shortcut falls back on the next, from
 * tables at the centre, to an X'X at the sites, to a rewritten pass, to the pass as the script wrote it.
 */
public final class Router {
    private final Lowering lowering;
    private final SiteGroups groups;
    private final Set<Stage> stages;

    public Router(Lowering lowering, Set<Stage> stages) {
        this.lowering = lowering;
        this.groups = lowering.groups;
        this.stages = stages;
    }

    /** Where the decision is not legal for this aggregate, the nearest place that is. */
    public Result route(Aggregate aggregate, GramDecision decision) {
        PlanningBudget.check();
        if (!aggregate.isLegal()) {
            return new Result(aggregate, new Refuse(lowering.crossSiteRows(List.of(aggregate))));
        }
        PlanNode node =
                aggregate.joined().map(joined -> join(aggregate, joined)).orElseGet(() -> place(aggregate, decision));
        List<Premise> premises = new ArrayList<>();
        aggregate
                .premises()
                .forEach(bound ->
                        assume(Stage.LOGICAL, bound, aggregate.rewritten().cohort(), aggregate, premises));
        return new Result(aggregate, assuming(premises, node));
    }

    private PlanNode place(Aggregate aggregate, GramDecision decision) {
        return switch (aggregate.allows(GramPlace.SCAN) ? decision.place() : GramPlace.CENTRE) {
            case CENTRE -> aggregate.allows(GramPlace.CENTRE) ? atCentre(aggregate, decision) : scan(aggregate);
            case SITES -> atSites(aggregate);
            case SCAN -> scan(aggregate);
        };
    }

    private PlanNode join(Aggregate aggregate, JoinLogit.Joined joined) {
        PlanNode.JoinedPass pass =
                new PlanNode.JoinedPass(joined.fragment(), joined.sum(), groups.mapOf(joined.fragment()));
        return new Assemble(
                List.of(new Combine(pass, joined.sum().rows().sites())),
                values -> joined.valueOf(aggregate.written(), values.getFirst()),
                false);
    }

    private PlanNode atCentre(Aggregate aggregate, GramDecision decision) {
        Bilinear bilinear = aggregate.bilinear().orElseThrow();
        Contract contract = contract(aggregate, tables(bilinear.needs(), decision), List.of(), List.of());
        if (!aggregate.allows(GramPlace.SCAN)) {
            return new Guard(Risk.JOINED_TABLES, contract, failure -> patched(aggregate, contract, failure));
        }
        // If the gate withholds a cell, the sites have built their tables by then, and may as well use them.
        return new Guard(Risk.TABLES, contract, _ -> atSites(aggregate));
    }

    /** The blocks whose tables lack a cell go to their own sites, and the rest still comes from the centre. */
    private PlanNode patched(Aggregate aggregate, Contract whole, Failure failure) {
        boolean allArrived = failure.tables().size() == whole.tables().size();
        List<Patch> patches = allArrived ? whole.bilinear().patches(failure.tables()) : List.of();
        // A masked product lacks no cell, so a block of one is NaN only if the model is.
        if (patches.isEmpty()
                || patches.stream()
                        .anyMatch(patch -> groups.localize(patch.fragment()).isEmpty())) {
            return new Refuse(failure.reason());
        }
        List<Table> tables = new ArrayList<>(whole.tables());
        patches.reversed().forEach(patch -> tables.remove(patch.block()));
        List<Combine> products =
                patches.stream().map(patch -> combine(pass(patch.fragment()))).toList();
        return underPremisesOf(patches, aggregate, contract(aggregate, tables, patches, products))
                .orElseGet(() -> new Refuse(failure.reason()));
    }

    private PlanNode atSites(Aggregate aggregate) {
        return aggregate
                .split()
                .flatMap(split -> underPremisesOf(split.products(), aggregate, split(aggregate, split)))
                .orElseGet(() -> scan(aggregate));
    }

    /** In {@code t(X) %*% (X %*% w - y)} the sites multiply with their X'X, and X'y is a small table at the centre. */
    private PlanNode split(Aggregate aggregate, Bilinear.Split split) {
        List<Combine> products = IntStream.range(0, split.products().size())
                .mapToObj(i -> multiply(
                        split.products().get(i).fragment(), split.kept().get(i)))
                .toList();
        List<Table> tables = tables(split.tables(), GramDecision.at(GramPlace.CENTRE));
        Contract contract = contract(aggregate, tables, split.products(), products);
        return new Guard(Risk.SPLIT_TABLES, contract, _ -> scan(aggregate));
    }

    private Contract contract(Aggregate aggregate, List<Table> tables, List<Patch> patches, List<Combine> products) {
        return new Contract(
                aggregate.bilinear().orElseThrow(), tables, patches, products, () -> premisesOfZeros(aggregate));
    }

    /** Across sites there is no other way to compute the aggregate, so there they are never given up. */
    private Optional<List<Premise>> premisesOfZeros(Aggregate aggregate) {
        if (!stages.contains(Stage.LOGICAL) && aggregate.allows(GramPlace.SCAN)) {
            return Optional.empty();
        }
        List<Premise> premises = new ArrayList<>();
        for (Coverage need : aggregate.needs()) {
            List<Bound> bounds = new ArrayList<>(lowering.hoistGram.premisesOfZeros(need));
            bounds.addAll(aggregate.bilinear().orElseThrow().premisesOfDisjointColumns(need));
            for (Bound bound : bounds) {
                assume(Stage.LOGICAL, bound, need.key().cohort(), aggregate, premises);
            }
        }
        return Optional.of(premises);
    }

    /** Empty if the patches have premises, and the run has given those up. */
    private Optional<PlanNode> underPremisesOf(List<Patch> patches, Aggregate aggregate, PlanNode node) {
        List<Premise> premises = new ArrayList<>();
        for (Patch patch : patches) {
            patch.premises(lowering.traits)
                    .distinct()
                    .forEach(bound ->
                            assume(Stage.LOGICAL, bound, patch.fragment().cohort(), aggregate, premises));
        }
        return premises.isEmpty() || stages.contains(Stage.LOGICAL)
                ? Optional.of(assuming(premises, node))
                : Optional.empty();
    }

    private PlanNode scan(Aggregate aggregate) {
        return scan(aggregate, stages.contains(Stage.SCAN));
    }

    private PlanNode scan(Aggregate aggregate, boolean mayReshape) {
        List<Premise> premises = new ArrayList<>();
        List<Combine> parts = new ArrayList<>();
        boolean reshaped = false;
        boolean fused = false;
        for (SeparateSites.Piece piece : aggregate.pieces()) {
            // An aggregate that does not change with the model is asked once, and stays as it is.
            boolean repeats = piece.fragment().operands().stream()
                    .anyMatch(operand -> lowering.traits.of(operand).fitted());
            Fragment pass = mayReshape && repeats
                    ? rewrite(Stage.SCAN, piece.fragment(), aggregate, premises)
                    : piece.fragment();
            Fragment sent = rewrite(Stage.FUSION, pass, aggregate, premises);
            reshaped |= !pass.equals(piece.fragment());
            fused |= !sent.equals(pass);
            parts.add(combine(new Scan(sent, groups.mapOf(sent))));
        }
        PlanNode node = assuming(
                premises,
                new Assemble(
                        parts,
                        values -> SeparateSites.assemble(aggregate.written(), aggregate.pieces(), values),
                        fused));
        return reshaped ? new Guard(Risk.RESHAPED_OPERANDS, node, _ -> scan(aggregate, false)) : node;
    }

    private Fragment rewrite(Stage stage, Fragment fragment, Aggregate aggregate, List<Premise> premises) {
        return stages.contains(stage)
                ? lowering.rules.apply(
                        stage, fragment, bound -> assume(stage, bound, fragment.cohort(), aggregate, premises))
                : fragment;
    }

    /** The count is fused as the aggregate is, or its recipe would grow with a carried score's. */
    private void assume(Stage stage, Bound bound, Cohort rows, Aggregate aggregate, List<Premise> premises) {
        // Rows that the script has removed are nobody's concern. Those that a mask has only zeroed still are.
        boolean removesRows = !aggregate.written().cohort().filters().isEmpty();
        boolean onlyThose = removesRows && groups.localize(bound.count(rows)).isPresent();
        Fragment count = bound.count(onlyThose ? rows : Cohort.allOf(rows.base()));
        Fragment sent = rewrite(Stage.FUSION, count, aggregate, premises);
        premises.add(new Premise(stage, bound, combine(pass(sent))));
    }

    private static PlanNode assuming(List<Premise> premises, PlanNode node) {
        return premises.isEmpty() ? node : new Assume(premises, node);
    }

    private List<Table> tables(List<Coverage> needs, GramDecision decision) {
        return needs.stream()
                .map(need -> table(need, decision.tableFor(need, groups)))
                .toList();
    }

    private Table table(Coverage need, Coverage extent) {
        Fragment.Moments moments = extent.fragment();
        if (groups.together(extent.key().datasets())) {
            return new Table(need, extent, combine(pass(moments)));
        }
        List<SiteId> sites = MaskedProduct.of(moments, groups).orElseThrow().sites();
        return new Table(need, extent, new Combine(new Scan(moments, groups.mapOf(moments)), sites));
    }

    private Combine multiply(Fragment product, Coverage need) {
        Scan instead = pass(product);
        KeptTable table = new KeptTable(need.whole(), List.of(pass(need.whole().fragment())), instead.map());
        return combine(new Multiply(instead.fragment(), List.of(table), instead.map()));
    }

    private Scan pass(Fragment fragment) {
        Fragment local = groups.localize(fragment).orElseThrow();
        return new Scan(local, groups.mapOf(local));
    }

    private static Combine combine(PlanNode.Partials partials) {
        if (partials.map().size() != 1) {
            throw new IllegalStateException("no one group of sites holds all that is read by " + partials.fragment());
        }
        return new Combine(partials, partials.map().getFirst().sites());
    }
}
