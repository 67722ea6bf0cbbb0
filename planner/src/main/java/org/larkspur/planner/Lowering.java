package org.larkspur.planner;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.KeptTables;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.cost.ScanLoads;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.HoistGram;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.masked.CrossSiteRefusal;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.masked.SplitFactors;
import org.larkspur.planner.rewrite.KeepGramAtSites;
import org.larkspur.planner.rewrite.MoveWeights;
import org.larkspur.planner.rewrite.PushFilter;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.ScaleEachPart;
import org.larkspur.planner.rewrite.SeparateSites;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.SkippedRows;

/** Takes one run's demands through the rules, and so finds the legal ways to answer each. */
final class Lowering {
    private final SiteGroups groups;
    private final Set<Deoptimization> deoptimizations;
    private final RowMemo<RowTraits> traits = RowTraits.memo();
    private final PushFilter pushFilter = new PushFilter(traits);
    private final MoveWeights moveWeights = new MoveWeights();
    private final ScaleEachPart scaleEachPart = new ScaleEachPart();
    private final SkippedRows skippedRows;
    private final HoistGram hoistGram;
    private final SeparateSites separateSites;

    Lowering(SiteGroups groups, Set<Deoptimization> deoptimizations) {
        this.groups = groups;
        this.deoptimizations = deoptimizations;
        this.skippedRows = new SkippedRows(traits, groups);
        this.hoistGram = new HoistGram(traits, groups);
        this.separateSites = new SeparateSites(groups);
    }

    /**
     * @param pieces empty if no site could compute it from the rows
     * @param scans what a pass computes for each piece
     * @param bilinear present if it follows from tables that sites can build
     */
    record Lowered(
            Demand demand,
            CallSite origin,
            Fragment fragment,
            List<SeparateSites.Piece> pieces,
            List<Fragment> scans,
            Optional<Bilinear> bilinear) {
        boolean isReshaped() {
            return !scans.equals(
                    pieces.stream().map(SeparateSites.Piece::fragment).toList());
        }

        boolean isLegal() {
            return !pieces.isEmpty() || bilinear.isPresent();
        }

        /** Present if, just as it is written, it is a product with an X'X that the sites can keep. */
        Optional<KeepGramAtSites.Match> keptGram() {
            return isLinearAtOneGroup()
                    ? KeepGramAtSites.apply(pieces.getFirst().fragment())
                    : Optional.empty();
        }

        /** Present if it can be taken apart into such products and small tables. */
        Optional<Bilinear.Split> split() {
            return isLinearAtOneGroup() ? bilinear.get().split() : Optional.empty();
        }

        boolean canKeepItsGram() {
            return keptGram().isPresent() || split().isPresent();
        }

        private boolean isLinearAtOneGroup() {
            return pieces.size() == 1 && pieces.getFirst().isWhole() && bilinear.isPresent();
        }
    }

    Lowered lower(Demand demand) {
        return lower(demand, demand.fragment());
    }

    /** @param written the demand's fragment, or a twin's variant of it */
    Lowered lower(Demand demand, Fragment written) {
        Fragment fragment = deoptimizations.contains(Deoptimization.KEEP_MASKS) ? written : pushFilter.apply(written);
        PlanCheck.sameShape("pushing filters", written, fragment);
        List<SeparateSites.Piece> pieces = separateSites.apply(fragment).orElse(List.of());
        Fragment split = pieces.isEmpty() ? SplitFactors.apply(fragment, groups) : fragment;
        Optional<Bilinear> bilinear = hoistGram
                .apply(split)
                .filter(found -> !found.needs().isEmpty()
                        && found.needs().stream()
                                .allMatch(need -> isLocal(need) || (pieces.isEmpty() && mayBeMasked(need))));
        List<Fragment> scans = pieces.stream()
                .map(SeparateSites.Piece::fragment)
                .map(this::asScanned)
                .toList();
        return new Lowered(demand, CallSite.of(demand.line(), demand.fragment()), fragment, pieces, scans, bilinear);
    }

    /** The script's values as they occur in the scans, so that sites can keep them. */
    Collection<RowExpr> asScanned(Collection<RowExpr> values) {
        return keepsOperands()
                ? values
                : values.stream()
                        .map(moveWeights::apply)
                        .map(scaleEachPart::apply)
                        .toList();
    }

    /** An aggregate that does not change with the model is asked once, and stays as it is. */
    private Fragment asScanned(Fragment piece) {
        boolean repeats =
                piece.operands().stream().anyMatch(operand -> traits.of(operand).fitted());
        return repeats && !keepsOperands() ? scaleEachPart.apply(moveWeights.apply(piece)) : piece;
    }

    /** A premise that fails says only that some stored value is not finite, which may as well be a weight. */
    private boolean keepsOperands() {
        return deoptimizations.contains(Deoptimization.KEEP_OPERANDS)
                || deoptimizations.contains(Deoptimization.KEEP_MASKS);
    }

    /** What must hold for the rows that its masks leave out to be skipped, and for its weights to be moved. */
    Set<Bound> premises(Lowered lowered) {
        Fragment written = lowered.demand.fragment();
        Set<Bound> bounds = new LinkedHashSet<>();
        if (written.cohort().filters().isEmpty()) {
            bounds.addAll(
                    skippedRows.premises(written, lowered.fragment.cohort().filters()));
        }
        if (lowered.isReshaped()) {
            lowered.pieces.forEach(piece -> bounds.addAll(moveWeights.premises(piece.fragment())));
        }
        return bounds;
    }

    /** The count of the rows that bear a premise out, unless no one site could take it. */
    Optional<Fragment> count(Bound premise, Lowered lowered) {
        return groups.localize(premise.count(lowered.fragment.cohort().base()));
    }

    Question question(Fragment fragment, CallSite origin) {
        PlanCheck.atOneGroup("placing", fragment, groups);
        return new Question(fragment, groups.of(fragment.cohort().base()).sites(), origin);
    }

    long rowsOf(Fragment fragment) {
        return groups.of(fragment.cohort().base()).rows();
    }

    Question question(Coverage table, CallSite origin) {
        Fragment.Moments moments = table.fragment();
        return groups.localize(moments)
                .map(local -> question(local, origin))
                .orElseGet(
                        () -> new Question(moments, masked(table).orElseThrow().sites(), origin));
    }

    Question ofSmallestSite(Coverage table, CallSite origin) {
        Fragment fragment = question(table, origin).fragment();
        Holding smallest = Collections.min(
                groups.of(fragment.cohort().base()).holdings(), Comparator.comparingLong(Holding::rows));
        return new Question(fragment, List.of(smallest.site()), origin);
    }

    Coverage tableFor(GramDecision decision, Coverage need) {
        return decision.tableFor(need, groups);
    }

    /** For a fragment that reads one group's datasets, whatever its base. */
    Question localQuestion(Fragment fragment, CallSite origin) {
        return question(groups.localize(fragment).orElseThrow(), origin);
    }

    /** Empty if an X'X at the sites would be of no use to it. */
    Optional<KeptTables> keptTables(Lowered lowered) {
        return lowered.keptGram()
                .map(match -> new KeptTables(
                        lowered.bilinear.orElseThrow().needs(), List.of(), List.of(trafficOf(match.fragment()))))
                .or(() -> lowered.split()
                        .map(split -> new KeptTables(
                                split.kept(),
                                split.tables(),
                                split.products().stream()
                                        .map(patch -> trafficOf(patch.fragment()))
                                        .toList())));
    }

    private Load trafficOf(Fragment product) {
        return Load.ofKeptProduct(
                (Fragment.KeptGramProduct) product, groups.of(product.cohort().base()));
    }

    ScanLoads newScanLoads() {
        return new ScanLoads(groups, traits);
    }

    /** Whether masked exchange could answer it, were the sites to opt in. */
    boolean lacksOnlyOptIn(Lowered illegal) {
        return bilinearOf(illegal)
                .filter(found -> found.needs().stream()
                        .allMatch(need -> isLocal(need) || masked(need).isPresent()))
                .isPresent();
    }

    /** @param illegal the first is the one refused; the others add to the price of opting in */
    LarkspurException crossSiteRows(List<Lowered> illegal) {
        Lowered first = illegal.getFirst();
        if (!lacksOnlyOptIn(first)) {
            boolean linear = bilinearOf(first)
                    .filter(found -> found.needs().stream().allMatch(this::hasLocalAtoms))
                    .isPresent();
            return (linear
                            ? CrossSiteRefusal.beyondMasking(first.fragment, groups)
                            : CrossSiteRefusal.notLinear(first.fragment, groups))
                    .at(first.origin.line());
        }
        Map<TableKey, Coverage> tables = new HashMap<>();
        illegal.forEach(lowered -> bilinearOf(lowered)
                .orElseThrow()
                .needs()
                .forEach(need -> tables.merge(need.key(), need, Coverage::union)));
        List<MaskedProduct> products = tables.values().stream()
                .flatMap(table -> masked(table).stream())
                .toList();
        return CrossSiteRefusal.forWantOfOptIn(first.fragment, products, groups).at(first.origin.line());
    }

    private Optional<Bilinear> bilinearOf(Lowered illegal) {
        return hoistGram.apply(SplitFactors.apply(illegal.fragment, groups));
    }

    boolean isLocal(Fragment fragment) {
        return groups.localize(fragment).isPresent();
    }

    private boolean isLocal(Coverage need) {
        return groups.together(need.key().datasets());
    }

    private boolean hasLocalAtoms(Coverage need) {
        return groups.together(need.key().left().datasets())
                && groups.together(need.key().right().datasets());
    }

    private boolean mayBeMasked(Coverage need) {
        return masked(need)
                .filter(product -> product.holdouts(groups.optIns()).isEmpty())
                .isPresent();
    }

    /** A weight or a filter that changes with the model would make a new product in every iteration. */
    private Optional<MaskedProduct> masked(Coverage need) {
        Fragment.Moments table = need.fragment();
        return table.roots().stream().anyMatch(root -> traits.of(root).fitted())
                ? Optional.empty()
                : MaskedProduct.of(table, groups);
    }
}
