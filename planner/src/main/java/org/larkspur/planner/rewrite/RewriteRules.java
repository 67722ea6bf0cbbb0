package org.larkspur.planner.rewrite;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;

/** The rewrites of one run, in the order in which they apply. */
public final class RewriteRules {
    private final SiteGroups groups;
    private final FuseProducts fusion;
    private final Map<Stage, List<Rule>> rules = new EnumMap<>(Stage.class);

    public RewriteRules(RowMemo<RowTraits> traits, SiteGroups groups, Rounding rounding) {
        this.groups = groups;
        this.fusion = new FuseProducts(rounding);
        rules.put(Stage.LOGICAL, List.of(new PushFilter(traits, groups)));
        rules.put(Stage.SCAN, List.of(new ScaleEachPart()));
        rules.put(Stage.FUSION, List.of(fusion));
    }

    public List<Rule> of(Stage stage) {
        return rules.get(stage);
    }

    /**
     * Applies one stage. A rule is skipped if no one site could confirm its premises.
     *
     * @param premises is told what the result takes for granted
     */
    public Fragment apply(Stage stage, Fragment written, Consumer<Bound> premises) {
        Fragment fragment = written;
        for (Rule rule : of(stage)) {
            Fragment rewritten = rule.apply(fragment);
            if (rewritten.resultRows() != fragment.resultRows() || rewritten.resultCols() != fragment.resultCols()) {
                throw new IllegalStateException(rule.getClass().getSimpleName() + " changed the shape of " + fragment);
            }
            Set<Bound> assumed = rewritten.equals(fragment) ? Set.of() : rule.premises(fragment);
            if (assumed.stream().allMatch(this::canConfirm)) {
                assumed.forEach(premises);
                fragment = rewritten;
            }
        }
        return fragment;
    }

    /** One of the script's values as it occurs in a cohort's passes, so that the sites can keep it. */
    public RowExpr apply(Set<Stage> stages, Cohort cohort, RowExpr written) {
        RowExpr value = written;
        for (Stage stage : Stage.values()) {
            for (Rule rule : stages.contains(stage) ? of(stage) : List.<Rule>of()) {
                value = rule.apply(cohort, value);
            }
        }
        return value;
    }

    public void forget() {
        rules.values().forEach(ofStage -> ofStage.forEach(Rule::forget));
    }

    public long cellsRemembered() {
        return fusion.cellsRemembered();
    }

    public double understatement() {
        return fusion.understatement();
    }

    public boolean canConfirm(Bound premise) {
        return groups.together(premise.value().datasets());
    }
}
