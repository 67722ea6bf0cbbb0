package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.HoistGram;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.rewrite.KeepGramAtSites;
import org.larkspur.planner.rewrite.PushFilter;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SeparateSites;
import org.larkspur.planner.rewrite.SiteGroups;

/** Takes one run's demands through the rules, and so finds the legal ways to answer each. */
final class Lowering {
    private final SiteGroups groups;
    private final boolean naive;
    private final RowMemo<RowTraits> traits = RowTraits.memo();
    private final PushFilter pushFilter = new PushFilter(traits);
    private final HoistGram hoistGram = new HoistGram(traits);
    private final SeparateSites separateSites;

    Lowering(SiteGroups groups, boolean naive) {
        this.groups = groups;
        this.naive = naive;
        this.separateSites = new SeparateSites(groups);
    }

    /**
     * @param pieces empty if no site could compute it from the rows
     * @param bilinear present if it follows from tables that sites can build
     */
    record Lowered(
            Demand demand,
            CallSite origin,
            Fragment fragment,
            List<SeparateSites.Piece> pieces,
            Optional<Bilinear> bilinear) {
        boolean isLegal() {
            return !pieces.isEmpty() || bilinear.isPresent();
        }

        Optional<KeepGramAtSites.Match> keptGram() {
            return pieces.size() == 1 && pieces.getFirst().isWhole() && bilinear.isPresent()
                    ? KeepGramAtSites.apply(pieces.getFirst().fragment())
                    : Optional.empty();
        }
    }

    Lowered lower(Demand demand) {
        Fragment written = demand.fragment();
        Fragment fragment = naive ? written : pushFilter.apply(written);
        PlanCheck.sameShape("pushing filters", written, fragment);
        List<SeparateSites.Piece> pieces = separateSites.apply(fragment).orElse(List.of());
        Optional<Bilinear> bilinear = hoistGram
                .apply(fragment)
                .filter(found ->
                        !found.needs().isEmpty() && found.needs().stream().allMatch(this::isLocal));
        return new Lowered(demand, CallSite.of(demand.line(), written), fragment, pieces, bilinear);
    }

    Question question(Fragment fragment, CallSite origin) {
        PlanCheck.atOneGroup("placing", fragment, groups);
        return new Question(fragment, groups.of(fragment.cohort().base()).sites(), origin);
    }

    Fragment.Moments fragmentOf(Coverage table) {
        return (Fragment.Moments) groups.localize(table.fragment()).orElseThrow();
    }

    List<Load> scanLoads(Lowered lowered) {
        return lowered.pieces.stream().map(piece -> loadOf(piece.fragment())).toList();
    }

    Load loadOf(Fragment fragment) {
        return loadOf(fragment, traits);
    }

    /** A recalled value is equal to its recipe, so what is remembered of recipes must not be used for it. */
    Load loadOfCut(Fragment fragment) {
        return loadOf(fragment, RowTraits.memo());
    }

    private Load loadOf(Fragment fragment, RowMemo<RowTraits> known) {
        return Load.ofScan(fragment, groups.of(fragment.cohort().base()), known);
    }

    LarkspurException crossSiteRows(Lowered lowered) {
        return groups.crossSiteRows(lowered.fragment).at(lowered.origin.line());
    }

    private boolean isLocal(Coverage need) {
        TableKey key = need.key();
        List<RowExpr> roots = new ArrayList<>(key.cohort().filters());
        Collections.addAll(roots, key.left(), key.right(), key.weight());
        return groups.together(RowExpr.datasetsOf(roots));
    }
}
