package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.store.Snapshot;

/**
 * Decides before a step's pass which of its fragments may take it, and answers those that the certified groups settle. Under
 * approvals, a sum may leave only if it could leave for each part of the site's rows alone, and for each part's new rows. Answers
 * for two cohorts, or for two versions, then differ by no rows or by enough. A job may name any lenders, so a sum over a linked
 * dataset must also pass for each lender's range alone.
 */
public final class PartRule {
    /**
     * @param probes so many of the work's first fragments are the site's own, and never leave
     * @param snapshot must stay pinned until the verdicts are there
     */
    public record Step(
            AttemptId attempt,
            AnalystId analyst,
            JobScript script,
            Approvals approvals,
            Snapshot snapshot,
            int threshold,
            Work work,
            int probes) {}

    private final Evaluator evaluator;
    private final PolicyChecks checks;
    private final Certifier certifier;

    public PartRule(Evaluator evaluator, PolicyChecks checks, CertificateFiles files) {
        this.evaluator = evaluator;
        this.checks = checks;
        this.certifier = new Certifier(evaluator.passes(), checks, files);
    }

    /** Numbers the combinations of the declared segments and folds that a cohort tests. */
    public static RowExpr partOfEachRow(Cohort cohort, SitePolicy policy, Snapshot snapshot) {
        Segments segments = new Approvals(policy).segmentsOf(snapshot.holdings());
        return Divisions.conjunctsOf(cohort).stream()
                .flatMap(filter -> segments.cutBy(ProcedureShapes.plainOf(filter)).stream())
                .reduce(Parts.ONE, Parts::and)
                .asRecipe();
    }

    /**
     * One verdict for each fragment. It must see an attempt's steps in their order.
     *
     * @param scan is given the work that is admitted, once, and gives the gate's verdicts on it
     */
    public CompletableFuture<List<Verdict>> answer(Step step, Function<Work, CompletableFuture<List<Verdict>>> scan) {
        List<Fragment> fragments = step.work.fragments();
        boolean isGuarded = !step.approvals.admitEverything();
        if (!isGuarded && fragments.stream().noneMatch(Fragment.Groups.class::isInstance)) {
            return scan.apply(step.work);
        }
        List<Optional<Fragment>> plain =
                (isGuarded ? step.script.keptRecipes() : new KeptRecipes()).spelledOut(step.work);
        Screen screen = step.script.under(step.approvals, step.snapshot.holdings());
        List<Optional<Verdict>> faults =
                evaluator.inspect(step.attempt, step.analyst, step.snapshot, step.threshold, step.work);

        Segments segments = step.approvals.segmentsOf(step.snapshot.holdings());
        boolean isApproved = isGuarded && screen.conditions().isEmpty();

        Ruling[] rulings = new Ruling[fragments.size()];
        SortedMap<Integer, Fragment> open = new TreeMap<>();
        for (int i = 0; i < rulings.length; i++) {
            boolean isJudged = isGuarded || fragments.get(i) instanceof Fragment.Groups;
            rulings[i] = Ruling.WHOLE;
            if (isJudged && plain.get(i).isEmpty()) {
                rulings[i] = new Ruling.Decided(new Verdict.Forgotten());
            } else if (isApproved
                    && plain.get(i)
                            .filter(own -> Bound.countedBy(own).isEmpty() && Scales.leaveTheRange(own))
                            .isPresent()) {
                rulings[i] = Ruling.refusing(Refusal.EXTREME_SCALE);
            } else if (faults.get(i).isPresent()) {
                rulings[i] = new Ruling.Decided(faults.get(i).orElseThrow());
            } else if (isJudged && i >= step.probes && !(fragments.get(i) instanceof Fragment.LogitFit)) {
                open.put(i, plain.get(i).orElseThrow());
            }
        }
        CompletableFuture<?> ruled = CompletableFuture.completedFuture(null);
        for (Snapshot rows : isGuarded ? step.snapshot.withEachLender() : List.of(step.snapshot)) {
            ruled = ruled.thenCompose(_ -> {
                SortedMap<Integer, Fragment> own = new TreeMap<>(open);
                own.entrySet()
                        .removeIf(entry -> rulings[entry.getKey()] instanceof Ruling.Decided
                                || !(rows.version().equals(step.snapshot.version())
                                        || rows.isLinked(
                                                entry.getValue().cohort().base())));
                Admissions known = new Admissions(
                        checks, rows, segments, isApproved ? "" : step.script.name(), rulesOf(step, rows));
                own.entrySet()
                        .removeIf(entry -> known.of(entry.getValue())
                                .map(ruling -> rulings[entry.getKey()] = rulings[entry.getKey()].and(ruling))
                                .isPresent());
                if (own.isEmpty()) {
                    return CompletableFuture.completedFuture(null);
                }
                return rulingsOn(own, step, screen, rows, Map.of())
                        .thenAccept(found -> found.forEach((i, ruling) -> {
                            known.note(own.get(i), ruling);
                            rulings[i] = rulings[i].and(ruling);
                        }));
            });
        }
        return ruled.thenCompose(_ -> carriedOut(rulings, step, scan));
    }

    /** If some groups are still to be certified, it waits for their survey and begins again. */
    private CompletableFuture<Map<Integer, Ruling>> rulingsOn(
            SortedMap<Integer, Fragment> fragments,
            Step step,
            Screen screen,
            Snapshot rows,
            Map<Lineage, CompletableFuture<CertifiedGroups>> surveyed) {
        record Round(Map<Integer, Ruling> rulings, Collection<Subject> missing) {}
        Passes passes = new Passes(
                evaluator.passes(), evaluator.request(step.attempt, step.analyst, rows, rulesOf(step, rows)));
        Map<Integer, Ruling> tooLarge = new HashMap<>();
        fragments.keySet().forEach(i -> tooLarge.put(i, Ruling.refusing(Refusal.TOO_LARGE)));
        Segments segments = step.approvals.segmentsOf(step.snapshot.holdings());
        return checks.run(
                        workspace -> {
                            Certificates certificates = new Certificates(certifier, surveyed);
                            CheckedRows site =
                                    new CheckedRows(rows, segments, screen, passes, certificates, checks, workspace);
                            return new Round(rulingsOn(fragments, step, site), certificates.missing());
                        },
                        new Round(tooLarge, List.of()))
                .thenCompose(round -> {
                    if (round.missing.isEmpty()) {
                        return CompletableFuture.completedFuture(round.rulings);
                    }
                    Map<Lineage, CompletableFuture<CertifiedGroups>> all = new HashMap<>(surveyed);
                    all.putAll(certifier.certify(round.missing, passes.request()));
                    return CompletableFuture.allOf(all.values().toArray(CompletableFuture[]::new))
                            .exceptionally(_ -> null)
                            .thenCompose(_ -> rulingsOn(fragments, step, screen, rows, all));
                });
    }

    private static Map<Integer, Ruling> rulingsOn(SortedMap<Integer, Fragment> fragments, Step step, CheckedRows site) {
        Map<Integer, Ruling> rulings = new HashMap<>();
        Optional<Refusal> rarity = site.screen().rarities().stream()
                .filter(rare -> site.has(rare))
                .map(Rarity::refusal)
                .findFirst();
        if (rarity.isPresent()) {
            fragments.keySet().forEach(i -> rulings.put(i, Ruling.refusing(rarity.get())));
            return rulings;
        }
        boolean isGuarded = !step.approvals.admitEverything();
        PartJudge judge = new PartJudge(site);
        Outcomes outcomes = new Outcomes(site);
        GroupLists lists = new GroupLists(site, judge, outcomes, isGuarded);
        SortedMap<Integer, Fragment> sums = new TreeMap<>();
        fragments.forEach((i, fragment) -> {
            try {
                if (fragment instanceof Fragment.Groups asked) {
                    lists.answer(asked).ifPresent(ruling -> rulings.put(i, ruling));
                } else {
                    Optional.of(fragment)
                            .filter(_ -> !hasRangeCheck(step.work, i))
                            .flatMap(outcomes::answer)
                            .ifPresentOrElse(
                                    count -> rulings.put(i, checked(count, fragment, judge)),
                                    () -> sums.put(i, fragment));
                }
            } catch (Denial denial) {
                rulings.put(i, Ruling.refusing(denial.refusal));
            }
        });
        Iterator<Ruling> found =
                SumRulings.on(List.copyOf(sums.values()), judge).iterator();
        sums.keySet().forEach(i -> rulings.put(i, found.next()));
        return rulings;
    }

    private static Ruling checked(Verdict count, Fragment fragment, PartJudge judge) {
        return judge.objectionsTo(List.of(fragment), PartJudge.Purpose.OUTCOME).getFirst().stream()
                .findFirst()
                .map(objection -> Ruling.refusing(objection.refusal()))
                .orElse(new Ruling.Decided(count));
    }

    private static boolean hasRangeCheck(Work work, int position) {
        return work.checks().stream()
                .anyMatch(check -> check.fragment().equals(work.fragments().get(position)));
    }

    private static CompletableFuture<List<Verdict>> carriedOut(
            Ruling[] rulings, Step step, Function<Work, CompletableFuture<List<Verdict>>> scan) {
        List<Fragment> fragments = step.work.fragments();
        List<Fragment> admitted = IntStream.range(0, rulings.length)
                .filter(i -> rulings[i] instanceof Ruling.Admitted)
                .mapToObj(fragments::get)
                .toList();
        return scan.apply(new Work(admitted, step.work.retained(), step.work.checks()))
                .thenApply(gated -> {
                    Iterator<Verdict> next = gated.iterator();
                    PartRules rules = new PartRules(rulesOf(step, step.snapshot).threshold());
                    List<Verdict> verdicts = new ArrayList<>();
                    for (int i = 0; i < rulings.length; i++) {
                        Fragment fragment = fragments.get(i);
                        boolean isPremise = !step.approvals.admitEverything()
                                && i >= step.probes
                                && Bound.countedBy(fragment).isPresent();
                        verdicts.add(
                                switch (rulings[i]) {
                                    case Ruling.Decided(Verdict verdict) -> verdict;
                                    case Ruling.Listed(var asked, GroupList list, OptionalLong smallest) ->
                                        rules.list(asked, list, smallest);
                                    case Ruling.Admitted _
                                    when isPremise ->
                                        rules.confirmation(
                                                next.next(),
                                                step.snapshot
                                                        .tables()
                                                        .get(fragment.cohort().base())
                                                        .rows());
                                    case Ruling.Admitted(BitSet left, BitSet right) ->
                                        rules.without(left, right, next.next());
                                });
                    }
                    return verdicts;
                });
    }

    private static Rules rulesOf(Step step, Snapshot rows) {
        return new Rules(step.threshold).forPeopleWith(rows.rowsPerPerson(step.work.bases()));
    }
}
