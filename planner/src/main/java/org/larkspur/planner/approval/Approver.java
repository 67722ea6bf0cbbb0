package org.larkspur.planner.approval;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;
import org.larkspur.language.Scenario;
import org.larkspur.language.machine.Script;

/**
 * Drafts the approval of one script. It rehearses the script with loops of several lengths, down both arms of each
 * branch, and with other placeholders each time. Whatever comes out the same in all of these is the script's own, and is
 * bound. The rest depends on the data, and only its shape is.
 */
public final class Approver {
    /** Enough for a carried vector to settle into its shape. */
    private static final int[] LOOP_LENGTHS = {1, 2, 3, 4, 7};

    /** A value that first appears later than this counts a loop's turns, and is left open. */
    private static final int TURNS_BOUND = 32;

    private static final int ERRATIC_SCENARIOS = 6;
    private static final Rounding ASKEW = (value, magnitude) -> value + 0x1p-48 * magnitude;

    private final PossibleFragments fragments;
    private final Catalog catalog;
    private final List<Variant> allVariants = new ArrayList<>();
    private final Set<Lineage> bound = new HashSet<>();
    private boolean branches;
    private int seeds;

    /** @param whole whether any rehearsal reached the script's end. If none did, a real run may be refused late. */
    public record Draft(Approval approval, boolean whole, List<Hazard> hazards) {}

    /**
     * A place at which another member could single out a row, by moving a value that the approval leaves open.
     *
     * @param line that of the aggregate
     * @param what the operator that the value reaches
     */
    public record Hazard(int line, String what) implements Comparable<Hazard> {
        @Override
        public int compareTo(Hazard other) {
            return line != other.line ? Integer.compare(line, other.line) : what.compareTo(other.what);
        }
    }

    /** A scenario may hold a random generator, so it is made anew for each rehearsal. */
    private record Variant(Catalog catalog, Supplier<Scenario> scenario) {}

    private Approver(PossibleFragments fragments, Catalog catalog) {
        this.fragments = fragments;
        this.catalog = catalog;
    }

    /** A script that needs masked exchange is drafted as if all had opted in. Each site's policy still decides that. */
    public static Draft draft(Subject subject, Script script, Map<String, Object> args, Catalog catalog) {
        try {
            return draftFor(subject, script, args, catalog);
        } catch (LarkspurException e) {
            if (e.code() != ErrorCode.CROSS_SITE_ROWS) {
                throw e;
            }
            List<Holding> holdings = catalog.datasets().stream()
                    .flatMap(map -> map.holdings().stream())
                    .toList();
            Map<SiteId, MaskedTerms> optIns = new HashMap<>();
            holdings.forEach(holding -> optIns.put(
                    holding.site(), new MaskedTerms(Set.of("*"), true, 0, Set.of(new SiteId("any-dealer")))));
            return draftFor(subject, script, args, new Catalog(holdings, optIns));
        }
    }

    private static Draft draftFor(Subject subject, Script script, Map<String, Object> args, Catalog catalog) {
        PossibleFragments fragments = new PossibleFragments(script, args, catalog);
        Approver approver = new Approver(fragments, catalog);
        approver.explore();
        ShapeGrammar grammar = new ShapeGrammar(approver.bound);
        boolean whole = false;
        for (int i = 0; i < approver.allVariants.size(); i++) {
            int rehearsal = i;
            Variant variant = approver.allVariants.get(i);
            whole |=
                    fragments.rehearse(variant.catalog, variant.scenario.get(), sent -> grammar.learn(sent, rehearsal));
        }
        return new Draft(grammar.approval(subject), whole, List.copyOf(grammar.hazards()));
    }

    private void explore() {
        exploreWith(_ -> {
            branches = true;
            return true;
        });
        if (branches) {
            exploreWith(_ -> false);
        }
        for (int i = 0; i < ERRATIC_SCENARIOS; i++) {
            int seed = ++seeds;
            allVariants.add(new Variant(catalog, () -> {
                SplittableRandom random = new SplittableRandom(seed);
                return new Scenario(seed, Rounding.NONE, 12, 1 + seed % 4, seed % 3, _ -> random.nextBoolean());
            }));
        }
    }

    /** Binds what stays the same while everything but the choice of arms changes. */
    private void exploreWith(IntPredicate arms) {
        List<Variant> variants = new ArrayList<>();
        for (int length : LOOP_LENGTHS) {
            variants.add(variant(catalog, Rounding.NONE, length, arms));
        }
        variants.add(variant(catalog, ASKEW, 2, arms));
        variants.add(variant(grown(catalog), Rounding.NONE, 2, arms));
        Set<Lineage> always = null;
        for (Variant variant : variants) {
            Set<Lineage> seen = new HashSet<>();
            boolean whole = fragments.rehearse(variant.catalog, variant.scenario.get(), sent -> {
                if (sent.turn() <= TURNS_BOUND) {
                    note(sent.fragment(), seen);
                    sent.inPlaceOf().ifPresent(gradient -> seen.add(gradient.lineage()));
                }
            });
            if (always == null) {
                always = seen;
            } else if (whole || variant.catalog == catalog) {
                always.retainAll(seen);
            }
        }
        bound.addAll(always);
        allVariants.addAll(variants);
        allVariants.add(variant(catalog, Rounding.NONE, 0, arms));
    }

    private Variant variant(Catalog datasets, Rounding rounding, int length, IntPredicate arms) {
        Scenario scenario = new Scenario(++seeds, rounding, length, length, length - 1, arms);
        return new Variant(datasets, () -> scenario);
    }

    private static void note(Fragment fragment, Set<Lineage> seen) {
        CanonicalText.broadcastOf(fragment).ifPresent(value -> seen.add(value.lineage()));
        for (RowExpr node : RowExpr.inputsFirst(fragment.roots(), known -> seen.contains(known.lineage()))) {
            seen.add(node.lineage());
            CanonicalText.broadcastOf(node.op()).ifPresent(value -> seen.add(value.lineage()));
        }
    }

    /** The number of rows is data too: an approval should outlast the next version. */
    private static Catalog grown(Catalog catalog) {
        return new Catalog(
                catalog.datasets().stream()
                        .flatMap(map -> map.holdings().stream())
                        .map(old -> new Holding(
                                old.site(),
                                old.dataset(),
                                old.schema(),
                                3 * old.rows(),
                                old.meanKey(),
                                old.meanKeyRest(),
                                old.keys(),
                                old.currencies(),
                                old.links()))
                        .toList(),
                catalog.optIns());
    }
}
