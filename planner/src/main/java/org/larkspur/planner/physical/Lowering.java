package org.larkspur.planner.physical;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Rounding;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.kept.LiveValue;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.HoistGram;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.masked.CrossSiteRefusal;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.masked.SplitFactors;
import org.larkspur.planner.masked.SplitTerms;
import org.larkspur.planner.rewrite.RewriteRules;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/** Takes one run's aggregates through the logical rewrites, and finds the legal ways to answer each. */
public final class Lowering {
    final SiteGroups groups;
    final RowMemo<RowTraits> traits = RowTraits.memo();
    final RewriteRules rules;
    private final Rounding rounding;
    final HoistGram hoistGram;
    private final HoistGram hoistAcrossSites;
    private final SeparateSites separateSites;
    private final JoinLogit joinLogit;

    public Lowering(SiteGroups groups) {
        this(groups, Rounding.NONE);
    }

    public Lowering(SiteGroups groups, Rounding rounding) {
        this.groups = groups;
        this.rules = new RewriteRules(traits, groups, rounding);
        this.rounding = rounding;
        this.hoistGram = new HoistGram(traits, groups, false);
        this.hoistAcrossSites = new HoistGram(traits, groups, true);
        this.separateSites = new SeparateSites(groups);
        this.joinLogit = new JoinLogit(groups, separateSites);
    }

    /** The demands, with {@link SplitTerms} in place of each that spans sites and has no legal plan as a whole. */
    public List<Demand> separated(List<Demand> demands, Set<Stage> stages) {
        return demands.stream()
                .flatMap(demand -> {
                    Fragment written = demand.fragment();
                    List<Demand> terms = written instanceof Fragment.LogitFit
                                    || ScoreWaves.of(written).isPresent()
                                    || groups.together(RowExpr.datasetsOf(written.operands()))
                            ? List.of()
                            : SplitTerms.of(demand, groups, rounding);
                    if (terms.isEmpty()) {
                        return Stream.of(demand);
                    }
                    Aggregate whole = lower(CallSite.of(demand.line(), written), written, stages);
                    return whole.isLegal()
                                    || lacksOnlyOptIn(whole)
                                    || joinLogit.apply(whole.rewritten()).isPresent()
                            ? Stream.of(demand)
                            : terms.stream();
                })
                .toList();
    }

    public Aggregate lower(CallSite origin, Fragment written, Set<Stage> stages) {
        PlanningBudget.check();
        if (written instanceof Fragment.LogitFit fit) {
            Fragment gradient = fit.gradientAt(fit.start()).fragment();
            Optional<JoinLogit.Joined> joined = allowed(gradient)
                    .filter(found ->
                            found.fragment().resultRows() == fit.design().cols())
                    .map(found -> found.asFit(fit));
            return new Aggregate(origin, fit, gradient, Set.of(), List.of(), Optional.empty(), joined);
        }
        Optional<ScoreWaves> waves = ScoreWaves.of(written);
        if (waves.isPresent() && !groups.together(RowExpr.datasetsOf(written.operands()))) {
            // The gradient with the same score needs the same of the sites, so a refusal is that of the gradient.
            Fragment gradient = waves.get().gradient().fragment();
            Optional<JoinLogit.Joined> joined = allowed(gradient).flatMap(_ -> joinLogit.wavesOf(waves.get()));
            return new Aggregate(origin, written, gradient, Set.of(), List.of(), Optional.empty(), joined);
        }
        Set<Bound> premises = new LinkedHashSet<>();
        Fragment fragment =
                stages.contains(Stage.LOGICAL) ? rules.apply(Stage.LOGICAL, written, premises::add) : written;
        List<SeparateSites.Piece> pieces =
                ProductTiles.of(separateSites.apply(fragment).orElse(List.of()));
        Optional<Bilinear> bilinear = (pieces.isEmpty() ? acrossSites(fragment) : hoistGram.apply(fragment))
                .filter(found -> !found.needs().isEmpty()
                        && found.needs().stream()
                                .allMatch(need -> pieces.isEmpty()
                                        ? isLocal(need) || mayBeMasked(need)
                                        : isLocal(need) && need.fitsAtASite()));
        if (pieces.isEmpty() && stages.contains(Stage.LOGICAL)) {
            bilinear.ifPresent(found -> found.countSharedRowsOf(this::isLocal));
        }
        Set<Bound> ofWeights = bilinear.map(found ->
                        pieces.isEmpty() ? hoistGram.premisesAcrossSites(fragment, found) : hoistGram.premises(found))
                .orElse(Set.of());
        // Across sites there is no other way to compute it, so there the premises stay, and must hold.
        if (!ofWeights.isEmpty() && !pieces.isEmpty() && !stages.contains(Stage.LOGICAL)) {
            return new Aggregate(origin, written, fragment, premises, pieces, Optional.empty(), Optional.empty());
        }
        premises.addAll(ofWeights);
        Optional<JoinLogit.Joined> joined =
                pieces.isEmpty() && bilinear.isEmpty() ? allowed(fragment) : Optional.empty();
        return new Aggregate(origin, written, fragment, premises, pieces, bilinear, joined);
    }

    /** The aggregate with the tables of another product in place of its own, if that needs none that it does not. */
    public Optional<Aggregate> withTablesOf(Fragment part, Aggregate whole) {
        return hoistGram
                .apply(part)
                .filter(found ->
                        !found.needs().isEmpty() && found.needs().stream().allMatch(need -> isCovered(need, whole)))
                .map(found -> new Aggregate(
                        whole.origin(),
                        whole.written(),
                        whole.rewritten(),
                        whole.premises(),
                        whole.pieces(),
                        Optional.of(found),
                        Optional.empty()));
    }

    private static boolean isCovered(Coverage need, Aggregate whole) {
        return whole.needs().stream().anyMatch(had -> had.key().equals(need.key()) && had.covers(need));
    }

    /** Whether the value changes with a model's coefficients. */
    public boolean isFitted(RowExpr value) {
        return traits.of(value).fitted();
    }

    /** A value that the script made at a line, in the form in which these stages send it. */
    public LiveValue live(RowExpr value, int line, Materialization materialization, Set<Stage> stages) {
        return new LiveValue(line, materialization.at(line), cohort -> rules.apply(stages, cohort, value));
    }

    public List<Fragment> sumsOfParts(Fragment aggregate) {
        return separateSites.sumsOfParts(aggregate);
    }

    public SiteGroups groups() {
        return groups;
    }

    /** What the rewrites remember of earlier aggregates, with the factors of their recipes. */
    public long bytesRemembered() {
        return Double.BYTES
                * (traits.cellsOfFactors()
                        + rules.cellsRemembered()
                        + hoistGram.cellsRemembered()
                        + hoistAcrossSites.cellsRemembered());
    }

    /** Lets go of what can be worked out again with the same result, which is most of what it remembers. */
    public void forget() {
        traits.forget();
        hoistGram.forget();
        hoistAcrossSites.forget();
    }

    /** Also of what a run that goes on would need. */
    public void forgetAll() {
        forget();
        rules.forget();
    }

    public double understatement() {
        return rules.understatement();
    }

    public boolean canConfirm(Bound premise) {
        return rules.canConfirm(premise);
    }

    /** Whether masked exchange could answer it, were the sites to opt in. */
    public boolean lacksOnlyOptIn(Aggregate illegal) {
        return allNeeds(illegal, need -> isLocal(need) || masked(need).isPresent())
                || joined(illegal.rewritten()).isPresent();
    }

    /** @param illegal the first is the one refused; the others add to the price of opting in */
    public LarkspurException crossSiteRows(List<Aggregate> illegal) {
        Aggregate first = illegal.getFirst();
        if (joinLogit.apply(first.rewritten()).orElse(null) instanceof JoinLogit.Beyond(String what)) {
            return CrossSiteRefusal.beyondJoining(first.rewritten(), what, groups)
                    .at(first.origin().line());
        } else if (!lacksOnlyOptIn(first)) {
            return (allNeeds(first, this::hasLocalAtoms)
                            ? CrossSiteRefusal.beyondMasking(first.rewritten(), groups)
                            : CrossSiteRefusal.notLinear(first.rewritten(), groups))
                    .at(first.origin().line());
        }
        List<Aggregate> logits = illegal.stream()
                .filter(any -> joined(any.rewritten()).isPresent())
                .toList();
        if (!logits.isEmpty()) {
            List<JoinedSum> sums = logits.stream()
                    .map(logit -> joined(logit.rewritten()).orElseThrow().sum())
                    .toList();
            return CrossSiteRefusal.forWantOfADealer(logits.getFirst().rewritten(), sums, groups)
                    .at(logits.getFirst().origin().line());
        }
        Map<TableKey, Coverage> tables = new HashMap<>();
        for (Aggregate aggregate : illegal) {
            acrossSites(aggregate.rewritten())
                    .orElseThrow()
                    .needs()
                    .forEach(need -> tables.merge(need.key(), need, Coverage::union));
        }
        Map<Fragment.Moments, MaskedProduct> products = new LinkedHashMap<>();
        tables.values().forEach(table -> masked(table).ifPresent(product -> products.put(table.fragment(), product)));
        return CrossSiteRefusal.forWantOfOptIn(first.rewritten(), products, groups)
                .at(first.origin().line());
    }

    private Optional<JoinLogit.Joined> allowed(Fragment fragment) {
        return joined(fragment)
                .filter(found -> found.sum().holdouts(groups.optIns()).isEmpty());
    }

    private Optional<JoinLogit.Joined> joined(Fragment fragment) {
        return joinLogit
                .apply(fragment)
                .filter(JoinLogit.Joined.class::isInstance)
                .map(JoinLogit.Joined.class::cast);
    }

    private Optional<Bilinear> acrossSites(Fragment fragment) {
        SplitFactors split = SplitFactors.of(
                SplitFactors.weightMoved(fragment, hoistGram.columnsOfTwoSites(fragment), groups)
                        .orElse(fragment),
                groups);
        return hoistAcrossSites.apply(split.fragment()).map(found -> found.times(split.scale()));
    }

    private boolean allNeeds(Aggregate illegal, Predicate<Coverage> test) {
        return acrossSites(illegal.rewritten())
                .filter(found -> found.needs().stream().allMatch(test))
                .isPresent();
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
