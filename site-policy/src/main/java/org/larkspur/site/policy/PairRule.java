package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.BinTable.Neighbours;

/**
 * No union of a variable's bins may differ by a few rows from a union of an earlier column's, in any part or its new rows. If all but one
 * of the borrowers in arrears are late, the incomes by arrears less those by days late are that borrower's. So the neighbouring bins that
 * such a union would part stay together, and a test that parts them is refused. A test that is no union of certified bins has two of its own.
 */
final class PairRule {
    private static final int BYTES_OF_A_PAIR = 384;
    /** With its bin of each row of a block. */
    private static final int BYTES_OF_A_RIVAL = 12 << 10;

    private static final int PAIRS_AT_ONCE = 8192;
    private static final Findings.Kind<Map<Neighbours, Thin>> PARTED =
            new Findings.Kind<>("parted bins", own -> 128L * own.size());

    /** @param taken those of the bins that pass it */
    private record Test(Binning own, BitSet taken) {}

    private final CheckedRows site;
    private final Division division;
    private final GroupingTests grouping;
    private final Findings findings;
    private final Lineage context;
    private final Map<RowExpr, Optional<Binning>> certified = new HashMap<>();

    PairRule(CheckedRows site, Division division, GroupingTests grouping) {
        this.site = site;
        this.division = division;
        this.grouping = grouping;
        this.findings = site.findingsOn(division.table());
        this.context = Lineage.of(site.snapshot().version().name())
                .add(division.lineage())
                .add(site.segments().lineage())
                .build();
    }

    /**
     * Those of the tests that it refuses. That means nothing if some groups turn out to be still missing from the {@link Certificates}.
     *
     * @param againstOperands whether they are compared with the columns that they read, in place of the earlier ones
     */
    Map<RowExpr, Thin> refusedAmong(Collection<RowExpr> recipes, boolean againstOperands) {
        Map<RowExpr, Test> tests = new HashMap<>();
        recipes.forEach(recipe -> tests.put(recipe, testOf(recipe)));
        Map<Binning, Map<Neighbours, Thin>> parted = new HashMap<>();
        List<Binning> open = new ArrayList<>();
        tests.values().stream()
                .map(Test::own)
                .distinct()
                .forEach(own -> findings.known(questionOf(own, againstOperands))
                        .ifPresentOrElse(known -> parted.put(own, known), () -> open.add(own)));
        if (!open.isEmpty()) {
            site.workspace().require(ColumnReader.BYTES);
            parted.putAll(compare(open, againstOperands));
        }
        Map<RowExpr, Thin> refused = new HashMap<>();
        tests.forEach((recipe, test) -> parted.getOrDefault(test.own, Map.of()).forEach((pair, place) -> {
            if (test.taken.get(pair.lower()) != test.taken.get(pair.upper())) {
                refused.putIfAbsent(recipe, place);
            }
        }));
        return refused;
    }

    private Test testOf(RowExpr recipe) {
        return grouping.binnedVariableOf(recipe)
                .map(this::subjectOf)
                .flatMap(subject -> site.certificates()
                        .of(subject)
                        .flatMap(groups -> groups.takenBy(recipe, subject.variable())
                                .map(taken ->
                                        new Test(binningOf(subject.variable()).orElseThrow(), taken))))
                .filter(test -> test.taken.get(0, test.own.ordered()).cardinality() % test.own.ordered() != 0)
                .orElseGet(() -> new Test(Binning.by(recipe, 2), BitSet.valueOf(new long[] {2})));
    }

    private Map<Binning, Map<Neighbours, Thin>> compare(List<Binning> open, boolean againstOperands) {
        Precedence order = site.columns().precedenceOf(division.table());
        Map<Binning, Map<Neighbours, Thin>> parted = new HashMap<>();
        Map<Precedence.Entry, Optional<Binning>> ofEntries = new HashMap<>();
        int columns = site.segments()
                .columnsBeside(division.table().holding().dataset())
                .size();
        for (List<Binning> some : open.stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(PAIRS_AT_ONCE, columns)))
                .toList()) {
            Map<Binning, List<Binning>> rivals = new LinkedHashMap<>();
            for (Binning own : some) {
                Set<StoredColumn> read = RecipeColumn.of(own.value(), 0).storedBeneath();
                rivals.put(
                        own,
                        (againstOperands
                                        ? operandsOf(read)
                                        : order.before(read).stream()
                                                .flatMap(entry ->
                                                        ofEntries.computeIfAbsent(entry, this::binningOf).stream()))
                                .toList());
            }
            if (site.certificates().missing().isEmpty()) {
                try (var _ =
                        site.workspace().hold((BYTES_OF_A_RIVAL + (long) BYTES_OF_A_PAIR * some.size()) * columns)) {
                    parted.putAll(count(rivals));
                }
                some.forEach(own -> findings.keep(questionOf(own, againstOperands), parted.get(own)));
            }
        }
        return parted;
    }

    private Map<Binning, Map<Neighbours, Thin>> count(Map<Binning, List<Binning>> rivals) {
        Map<Binning, BinTally.Census> censuses = new HashMap<>();
        rivals.keySet().forEach(own -> censuses.put(own, new BinTally.Census(own)));
        count(List.copyOf(censuses.values()));
        Map<Binning, List<BinTally>> tallies = new LinkedHashMap<>();
        int threshold = site.rules().threshold();
        rivals.forEach((own, others) -> tallies.put(
                own,
                others.stream()
                        .map(other -> new BinTally(censuses.get(own), other, threshold))
                        .toList()));
        count(tallies.values().stream().flatMap(List::stream).toList());
        Map<Binning, Map<Neighbours, Thin>> parted = new HashMap<>();
        tallies.forEach((own, pairs) -> {
            Map<Neighbours, Thin> all = new LinkedHashMap<>();
            pairs.forEach(pair -> pair.parted().forEach(all::putIfAbsent));
            parted.put(own, all);
        });
        return parted;
    }

    private void count(List<? extends Division.Tally> tallies) {
        site.countsOf(division.table())
                .count(division, tallies, site.divisions().partsHeldIn(division));
    }

    /**
     * If one borrower has no income, the gaps of {@code debt / income} are those of the debt and that borrower. If one has an income of 0,
     * they are those of the inverse ratio and that borrower.
     */
    private Stream<Binning> operandsOf(Set<StoredColumn> read) {
        Optional<Binning> gapsOfAny = read.stream()
                .sorted()
                .map(column -> column.recipe().map(UnaryOp.IS_NAN))
                .reduce((some, more) -> some.zip(BinaryOp.OR, more))
                .filter(_ -> read.size() > 1)
                .map(gaps -> Binning.by(gaps, 2));
        return Stream.concat(
                read.stream().sorted().flatMap(column -> binningOf(column.recipe()).stream()), gapsOfAny.stream());
    }

    /** A cohort may take the rows that lie on a declared cut, or leave them. */
    private Optional<Binning> binningOf(Precedence.Entry entry) {
        if (entry.cuts().isEmpty()) {
            return binningOf(entry.column().recipe());
        }
        Parts segments = Parts.of(
                entry.column(),
                entry.cuts().stream()
                        .flatMap(cut -> Stream.of(cut, Math.nextUp(cut)))
                        .toList());
        return Optional.of(Binning.by(segments.asRecipe(), (int) segments.count()));
    }

    private Optional<Binning> binningOf(RowExpr variable) {
        return certified.computeIfAbsent(variable, _ -> {
            GroupedVariable subject = subjectOf(variable);
            return site.certificates().of(subject).map(groups -> Binning.of(subject, groups));
        });
    }

    private GroupedVariable subjectOf(RowExpr variable) {
        Optional<Codes> codes =
                StoredColumn.of(variable).flatMap(column -> Codes.of(column.declarationIn(site.snapshot())));
        return site.subjectOf(variable, codes, division, CountedClasses.NONE);
    }

    private Findings.Question<Map<Neighbours, Thin>> questionOf(Binning own, boolean againstOperands) {
        Lineage name = Lineage.of("pairs " + againstOperands)
                .add(context)
                .add(own.value().lineage())
                .build();
        return PARTED.about(name, site.rules().threshold());
    }
}
