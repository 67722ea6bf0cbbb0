package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Takes one step through the {@link PartRule}. Each fragment meets these in turn, until one decides it:
 *
 * <ol>
 *   <li>what its recipe alone shows;
 *   <li>the {@link Admissions} of earlier steps;
 *   <li>the rare values and pairs among the call's columns;
 *   <li>the certified groups, which answer a list of them ({@link GroupLists}) and a count of {@link OutcomeCounts};
 *   <li>the {@link PartJudge};
 *   <li>the scan and the gate.
 * </ol>
 */
final class StepChecks {
    /** The rulings mean nothing unless no groups are missing. */
    private record Round(Map<Integer, Ruling> rulings, Collection<GroupedVariable> missing) {}

    private final PartRule.Step step;
    private final Evaluator evaluator;
    private final PolicyChecks checks;
    private final Certifier certifier;
    private final Fills fills;
    private final boolean isGuarded;
    private final Screen screen;
    private final Segments segments;
    private final KeptValues kept;
    private final Ruling[] rulings;
    /** By their positions in the step, and without their kept values. */
    private final SortedMap<Integer, Fragment> judged = new TreeMap<>();

    StepChecks(PartRule.Step step, Evaluator evaluator, PolicyChecks checks, Certifier certifier, Fills fills) {
        this.fills = fills;
        this.step = step;
        this.evaluator = evaluator;
        this.checks = checks;
        this.certifier = certifier;
        this.isGuarded = !step.approvals().admitEverything();
        this.screen = step.script().under(step.approvals(), step.snapshot().holdings());
        this.segments = step.approvals().segmentsOf(step.snapshot().holdings());
        this.kept = evaluator.keptBy(step.attempt());
        this.rulings = new Ruling[step.work().fragments().size()];
    }

    CompletableFuture<List<Verdict>> run(Function<Work, CompletableFuture<List<Verdict>>> scan) {
        checkRecipes();
        CompletableFuture<?> ruled = CompletableFuture.completedFuture(null);
        for (Snapshot rows : isGuarded ? step.snapshot().withEachLender() : List.of(step.snapshot())) {
            ruled = ruled.thenCompose(_ -> checkAgainst(rows));
        }
        for (int i = 0; i < rulings.length; i++) {
            int position = i;
            if (step.work().hasCheckOf(step.work().fragments().get(position))) {
                ruled = ruled.thenCompose(_ -> confirmCount(position));
            }
        }
        return ruled.thenCompose(_ -> scan.apply(admitted())).thenApply(this::verdictsAfter);
    }

    /** A score is rounded, so a count by its bands is checked like any sum, though the certified groups gave it. */
    private CompletableFuture<?> confirmCount(int position) {
        if (!(rulings[position] instanceof Ruling.Decided(Cleared count))) {
            return CompletableFuture.completedFuture(null);
        }
        Work own = step.work().part(List.of(step.work().fragments().get(position)), Set.of());
        return evaluator
                .confirm(requestOn(step.snapshot()), own, count)
                .thenAccept(verdict -> rulings[position] = new Ruling.Decided(verdict));
    }

    private void checkRecipes() {
        List<Optional<Fragment>> plain =
                (isGuarded ? step.script().keptRecipes() : new KeptRecipes()).spelledOut(step.work());
        Request request = requestOn(step.snapshot());
        for (int i = 0; i < rulings.length; i++) {
            Fragment asked = step.work().fragments().get(i);
            boolean isJudged = isGuarded || asked instanceof Fragment.Groups;
            Optional<Verdict> fault = evaluator.objectionTo(request, asked);
            rulings[i] = Ruling.Admitted.WHOLE;
            if (isJudged && plain.get(i).isEmpty()) {
                rulings[i] = new Ruling.Decided(new Verdict.Forgotten());
            } else if (isApprovedScript() && leavesTheRange(plain.get(i).orElseThrow())) {
                rulings[i] = Ruling.refusing(Refusal.EXTREME_SCALE);
            } else if (fault.isPresent()) {
                rulings[i] = new Ruling.Decided(fault.get());
            } else if (isJudged && i >= step.probes() && !(asked instanceof Fragment.LogitFit)) {
                judged.put(i, plain.get(i).orElseThrow());
            }
        }
    }

    private boolean isApprovedScript() {
        return isGuarded && screen.conditions().isEmpty();
    }

    private static boolean leavesTheRange(Fragment fragment) {
        return Bound.countedBy(fragment).isEmpty() && Scales.leaveTheRange(fragment);
    }

    /** @param rows the step's snapshot, or the same with one lender's ranges alone */
    private CompletableFuture<?> checkAgainst(Snapshot rows) {
        String kindOfStep =
                step.isOfExchange() + (isApprovedScript() ? "" : step.script().name());
        Admissions known = new Admissions(checks, rows, segments, kindOfStep, !isApprovedScript(), rulesOf(rows));
        SortedMap<Integer, Fragment> open = new TreeMap<>();
        judged.forEach((i, fragment) -> {
            boolean concerns = rows.version().equals(step.snapshot().version())
                    || rows.isLinked(fragment.cohort().base());
            if (concerns && !(rulings[i] instanceof Ruling.Decided)) {
                known.of(fragment).ifPresentOrElse(ruling -> add(i, ruling), () -> open.put(i, fragment));
            }
        });
        if (open.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Passes passes = new Passes(evaluator.passes(), requestOn(rows));
        return rulingsOn(open, passes, Map.of())
                .thenAccept(found -> found.forEach((i, ruling) -> {
                    known.note(open.get(i), ruling);
                    add(i, ruling);
                }));
    }

    private void add(int position, Ruling ruling) {
        rulings[position] = rulings[position].and(ruling);
    }

    /** If some groups are still to be certified, it waits for their survey and begins again. */
    private CompletableFuture<Map<Integer, Ruling>> rulingsOn(
            SortedMap<Integer, Fragment> open,
            Passes passes,
            Map<Lineage, CompletableFuture<CertifiedGroups>> surveyed) {
        CompletableFuture<Round> checked = checks.run(
                workspace -> {
                    Certificates certificates = new Certificates(certifier, surveyed);
                    CheckedRows site = new CheckedRows(segments, screen, passes, certificates, checks, workspace);
                    return new Round(rulingsOn(open, site), certificates.missing());
                },
                new Round(refusingAll(open, Refusal.TOO_LARGE), List.of()));
        return checked.thenCompose(round -> {
            if (round.missing.isEmpty()) {
                return CompletableFuture.completedFuture(round.rulings);
            }
            Map<Lineage, CompletableFuture<CertifiedGroups>> all = new HashMap<>(surveyed);
            all.putAll(certifier.certify(round.missing, passes.request()));
            return CompletableFuture.allOf(all.values().toArray(CompletableFuture[]::new))
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> rulingsOn(open, passes, all));
        });
    }

    private Map<Integer, Ruling> rulingsOn(SortedMap<Integer, Fragment> open, CheckedRows site) {
        Optional<Rarity> rarity = screen.rarities().stream().filter(site::has).findFirst();
        if (rarity.isPresent()) {
            return refusingAll(open, rarity.get().refusal());
        }
        PartJudge judge = new PartJudge(site, new FewGaps(site, fills));
        OutcomeCounts outcomes = new OutcomeCounts(site);
        GroupLists lists = new GroupLists(site, judge, outcomes, isGuarded);
        Map<Integer, Ruling> found = new HashMap<>();
        SortedMap<Integer, Fragment> sums = new TreeMap<>();
        open.forEach((i, fragment) -> {
            try {
                if (fragment instanceof Fragment.Groups asked) {
                    lists.answer(asked).ifPresent(ruling -> found.put(i, ruling));
                } else {
                    Optional<Verdict> count = step.isOfExchange() ? Optional.empty() : outcomes.answer(fragment);
                    count.ifPresentOrElse(
                            own -> found.put(i, unlessRefused(own, fragment, judge)), () -> sums.put(i, fragment));
                }
            } catch (Denial denial) {
                found.put(i, Ruling.refusing(denial.refusal));
            }
        });
        // The perturbed runs ask for one shape several times.
        Collection<List<Integer>> alike = sums.keySet().stream()
                .collect(Collectors.groupingBy(
                        i -> SumShape.of(sums.get(i), !isApprovedScript()), LinkedHashMap::new, Collectors.toList()))
                .values();
        Iterator<Ruling> ofSums = SumRulings.on(
                        alike.stream().map(same -> sums.get(same.getFirst())).toList(), judge, !step.isOfExchange())
                .iterator();
        for (List<Integer> same : alike) {
            Ruling ruling = ofSums.next();
            same.forEach(i -> found.put(i, ruling));
        }
        return found;
    }

    private static Map<Integer, Ruling> refusingAll(Map<Integer, Fragment> open, Refusal refusal) {
        return open.keySet().stream().collect(Collectors.toMap(i -> i, _ -> Ruling.refusing(refusal)));
    }

    private static Ruling unlessRefused(Verdict count, Fragment fragment, PartJudge judge) {
        return judge.objectionsTo(List.of(fragment), PartJudge.Purpose.OUTCOME).getFirst().stream()
                .findFirst()
                .map(objection -> Ruling.refusing(objection.refusal()))
                .orElse(new Ruling.Decided(count));
    }

    private Work admitted() {
        Work work = step.work();
        List<Fragment> fragments = IntStream.range(0, rulings.length)
                .filter(i -> rulings[i] instanceof Ruling.Admitted)
                .mapToObj(work.fragments()::get)
                .toList();
        return new Work(fragments, work.retained(), work.checks());
    }

    private List<Verdict> verdictsAfter(List<Verdict> gated) {
        Iterator<Verdict> next = gated.iterator();
        List<Verdict> verdicts = new ArrayList<>();
        IntStream.range(0, rulings.length).forEach(i -> verdicts.add(verdictOn(i, next)));
        return verdicts;
    }

    private Verdict verdictOn(int position, Iterator<Verdict> gated) {
        PartRules rules = new PartRules(rulesOf(step.snapshot()).threshold());
        Fragment plain = judged.get(position);
        return switch (rulings[position]) {
            case Ruling.Decided(Verdict verdict) -> verdict;
            case Ruling.Listed(var asked, GroupList list, OptionalLong smallest) -> rules.list(asked, list, smallest);
            case Ruling.Admitted _
            when plain != null && Bound.countedBy(plain).isPresent() -> {
                Table table = step.snapshot().tables().get(plain.cohort().base());
                yield rules.confirmation(gated.next(), table.rows());
            }
            case Ruling.Admitted(BitSet left, BitSet right) -> rules.without(left, right, gated.next());
        };
    }

    /** Other attempts may wait for its passes, so they outlive this one. */
    private Request requestOn(Snapshot rows) {
        return new Request(step.attempt(), step.analyst(), rows, rulesOf(rows), kept, kept.noDrafts(), false);
    }

    private Rules rulesOf(Snapshot rows) {
        return new Rules(step.threshold())
                .forPeopleWith(rows.rowsPerPerson(step.work().bases()));
    }
}
