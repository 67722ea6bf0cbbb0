package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.ColumnGroups;
import org.larkspur.algebra.groups.ColumnGroups.Gaps;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.PartJudge.Purpose;

/** Answers {@link Fragment.Groups} from the certified groups. Under approvals it first joins those that a sum would be refused for. */
final class GroupLists {
    /** Each edge by which other columns are summed is compared with every earlier column. */
    private static final int MOST_BINS_OF_SUMS = 64;
    /** Stands for any other column's values. */
    private static final RowExpr ANY_TERM = RowExpr.ONE.times(Matrix.scalar(2));

    private static final int COLUMNS_AT_ONCE = 8;

    /** One column's list, while its groups are being joined. */
    private record Draft(GroupedVariable subject, List<CertifiedGroup> groups, Fragment.Groups asked) {
        boolean areLevels() {
            return subject.codes().isPresent();
        }

        /** Whether another column is to be summed or counted by its groups. */
        boolean meetsOthers() {
            return asked.use() == Fragment.Groups.Use.SUMS || !subject.classes().equals(CountedClasses.NONE);
        }

        Purpose purpose() {
            return asked.use() == Fragment.Groups.Use.SUMS ? Purpose.TRIAL_FOR_JOB : Purpose.TRIAL;
        }
    }

    private final CheckedRows site;
    private final PartJudge judge;
    private final OutcomeCounts outcomes;
    private final boolean isGuarded;

    GroupLists(CheckedRows site, PartJudge judge, OutcomeCounts outcomes, boolean isGuarded) {
        this.site = site;
        this.judge = judge;
        this.outcomes = outcomes;
        this.isGuarded = isGuarded;
    }

    /** Empty if some of its groups are still to be certified. */
    Optional<Ruling> answer(Fragment.Groups asked) {
        int cols = asked.columns().cols();
        if (asked.cohort()
                .leavesOut(site.snapshot()
                        .tables()
                        .get(asked.cohort().base())
                        .holding()
                        .site())) {
            ColumnGroups none = new ColumnGroups(List.of(), Gaps.NONE, Double.NaN, true);
            return Optional.of(
                    new Ruling.Listed(asked, new GroupList(Collections.nCopies(cols, none)), OptionalLong.empty()));
        }
        Optional<Refusal> small = Optional.of(asked)
                .filter(_ -> isGuarded)
                .flatMap(_ ->
                        site.divisions().objectionTo(site.divisions().of(asked).ofJob()));
        if (small.isPresent()) {
            return small.map(Ruling::refusing);
        }
        if (asked.use() == Fragment.Groups.Use.FITS) {
            IntPredicate fits = isGuarded ? judge.fitting(asked)::get : _ -> true;
            return Optional.of(new Ruling.Listed(asked, GroupList.ofVerdicts(cols, fits), OptionalLong.empty()));
        }
        List<GroupedVariable> subjects = RecipeColumn.allOf(asked.columns())
                .map(column -> subjectOf(column, asked))
                .toList();
        List<CertifiedGroups> certified = subjects.stream()
                .flatMap(subject -> site.certificates().of(subject).stream())
                .toList();
        List<List<CertifiedGroups>> besides = subjects.stream()
                .map(subject -> certifiedBeside(subject, asked))
                .toList();
        if (!site.certificates().missing().isEmpty()) {
            return Optional.empty();
        }
        List<Boolean> summable =
                isGuarded ? passing(sumsOf(subjects, asked), Purpose.TRIAL) : Collections.nCopies(cols, true);
        Set<Integer> fewGaps = isGuarded ? withRefusedGaps(certified, subjects, asked) : Set.of();
        List<Draft> lists = IntStream.range(0, cols)
                .mapToObj(col -> new Draft(
                        subjects.get(col), new ArrayList<>(certified.get(col).groups()), asked))
                .toList();
        if (isGuarded && asked.use() != Fragment.Groups.Use.FACTS) {
            IntStream.range(0, cols).forEach(col -> keepToUnionsOf(besides.get(col), lists.get(col)));
            lists.stream()
                    .filter(list -> list.meetsOthers() && !list.areLevels())
                    .gather(Gatherers.windowFixed(COLUMNS_AT_ONCE))
                    .forEach(this::dropRefusedEdges);
            lists.forEach(this::joinRefusedGroups);
        }
        List<ColumnGroups> columns = new ArrayList<>();
        LongStream.Builder rows = LongStream.builder();
        for (int col = 0; col < cols; col++) {
            CertifiedGroups own = certified.get(col);
            List<CertifiedGroup> groups = lists.get(col).groups;
            Gaps gaps = fewGaps.contains(col) ? Gaps.FEW : own.gaps();
            boolean hasFill =
                    gaps == Gaps.FEW || (isGuarded && gaps == Gaps.MANY && asked.use() == Fragment.Groups.Use.FACTS);
            double fill = hasFill ? judge.gaps().fillOf(subjects.get(col).variable(), own) : Double.NaN;
            if (isGuarded && gaps == Gaps.FEW && !lists.get(col).areLevels() && FewGaps.showsGapsAtTop(groups, fill)) {
                joinWhere(groups, at -> at == groups.size() - 1, false);
            }
            groups.forEach(group -> rows.add(group.rows()));
            List<GroupPiece> pieces = IntStream.range(0, groups.size())
                    .boxed()
                    .flatMap(at -> groups.get(at).pieces().stream().map(piece -> piece.in(at)))
                    .toList();
            columns.add(new ColumnGroups(pieces, gaps, fill, own.summable() && summable.get(col)));
        }
        return Optional.of(
                new Ruling.Listed(asked, new GroupList(columns), rows.build().min()));
    }

    private List<CertifiedGroups> certifiedBeside(GroupedVariable subject, Fragment.Groups asked) {
        return !isGuarded || asked.use() == Fragment.Groups.Use.FACTS
                ? List.of()
                : site.divisions().besides(asked, subject.division()).stream()
                        .flatMap(other -> site.certificates().of(subject.in(other)).stream())
                        .toList();
    }

    /** Joins each group with the next until it divides none of theirs. */
    private static void keepToUnionsOf(List<CertifiedGroups> others, Draft list) {
        RowExpr variable = list.subject.variable();
        for (int at = 0; at + 1 < list.groups.size(); ) {
            RowExpr test = list.groups.get(at).of(variable, list.areLevels());
            if (others.stream().allMatch(other -> other.takenBy(test, variable).isPresent())) {
                at++;
            } else {
                list.groups.set(at, list.groups.get(at).joinedWith(list.groups.remove(at + 1), list.areLevels()));
            }
        }
    }

    private GroupedVariable subjectOf(RecipeColumn column, Fragment.Groups asked) {
        Optional<Codes> codes = asked.levels() > 0
                ? Optional.of(Codes.ofText(asked.levels()))
                : column.stored()
                        .flatMap(stored -> Codes.of(stored.declarationIn(site.snapshot())))
                        .filter(Codes.OF_A_FLAG::equals);
        List<RowExpr> flags = RecipeColumn.allOf(asked.counted())
                .map(RecipeColumn::recipe)
                .filter(RowExpr::variesByRow)
                .toList();
        if (!isGuarded) {
            return site.subjectOf(column.recipe(), codes, asked.cohort(), new CountedClasses(flags, Optional.empty()));
        }
        SelectedRows rows = site.divisions().of(asked);
        return site.subjectOf(
                column.recipe(),
                codes,
                asked.use() == Fragment.Groups.Use.SUMS ? rows.ofJob() : rows.own(),
                classesOf(flags, rows, outcomes.mayBeCountedBy(column)));
    }

    /** Groups are certified on all the rows, so a filter that is no declared segment becomes a class. */
    private CountedClasses classesOf(List<RowExpr> flags, SelectedRows rows, boolean mayCountOutcome) {
        Optional<RowExpr> filter = rows.others().stream().reduce((some, more) -> some.zip(BinaryOp.AND, more));
        if (filter.isPresent()) {
            Stream<RowExpr> within = flags.stream()
                    .flatMap(flag -> Stream.of(flag, flag.map(UnaryOp.NOT)))
                    .map(flag -> flag.zip(BinaryOp.AND, filter.get()));
            return new CountedClasses(Stream.concat(filter.stream(), within).toList(), Optional.empty());
        }
        Optional<StoredColumn> outcome = flags.stream()
                .flatMap(flag -> outcomes.countedBy(flag).stream())
                .findFirst()
                .filter(_ -> mayCountOutcome);
        return new CountedClasses(
                flags.stream()
                        .filter(flag ->
                                outcome.isEmpty() || !outcomes.countedBy(flag).equals(outcome))
                        .toList(),
                outcome.map(column -> outcomes.of(column, rows)));
    }

    /** Two fills give the sums over a column's gaps. So gaps count as few if such a sum is refused, as when they are nearly another's. */
    private Set<Integer> withRefusedGaps(
            List<CertifiedGroups> certified, List<GroupedVariable> subjects, Fragment.Groups asked) {
        List<Integer> gapped = IntStream.range(0, certified.size())
                .filter(col -> certified.get(col).gaps() == Gaps.MANY)
                .boxed()
                .toList();
        Iterator<Boolean> passed = passing(
                        gapped.stream()
                                .<Fragment>map(col -> new Fragment.Cross(
                                        asked.cohort(),
                                        subjects.get(col).variable().map(UnaryOp.IS_NAN),
                                        ANY_TERM))
                                .toList(),
                        Purpose.TRIAL_FOR_JOB)
                .iterator();
        return gapped.stream().filter(_ -> !passed.next()).collect(Collectors.toSet());
    }

    /** Of each column, with its gaps filled. */
    private static List<Fragment> sumsOf(List<GroupedVariable> subjects, Fragment.Groups asked) {
        return subjects.stream()
                .map(GroupedVariable::variable)
                .<Fragment>map(value -> new Fragment.Sums(
                        asked.cohort(), value.map(UnaryOp.IS_NAN).choose(RowExpr.constant(0), value)))
                .toList();
    }

    private void dropRefusedEdges(List<Draft> lists) {
        List<Fragment> byEdges = new ArrayList<>();
        for (Draft list : lists) {
            joinWhere(list.groups, at -> list.groups.get(at).rank() >= MOST_BINS_OF_SUMS - 1, false);
            RowExpr variable = list.subject.variable();
            list.groups.stream()
                    .skip(1)
                    .map(group -> group.pieces().getFirst())
                    .map(first -> first.isGaps()
                            ? variable.map(UnaryOp.IS_NAN)
                            : variable.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(first.floor())))
                    .forEach(edge -> byEdges.add(new Fragment.Cross(list.asked.cohort(), edge, ANY_TERM)));
        }
        Iterator<Boolean> passed = passing(byEdges, lists.getFirst().purpose()).iterator();
        for (Draft list : lists) {
            List<Boolean> own =
                    list.groups.stream().skip(1).map(_ -> passed.next()).toList();
            joinWhere(list.groups, at -> !own.get(at - 1), false);
        }
    }

    private void joinRefusedGroups(Draft list) {
        List<CertifiedGroup> groups = list.groups;
        Division division = list.subject.division();
        // A bin's own rows are certified, unless another declared column cuts across it.
        boolean isOpen = (list.meetsOthers() && list.areLevels())
                || !division.withAllSegments().equals(division.parts());
        while (isOpen && groups.size() > 1) {
            List<Fragment> byGroups = groups.stream()
                    .<Fragment>map(group -> new Fragment.Cross(
                            list.asked.cohort(),
                            withClasses(group.of(list.subject.variable(), list.areLevels()), list.subject.classes()),
                            list.meetsOthers() ? ANY_TERM : RowExpr.ONE))
                    .toList();
            List<Boolean> passed = passing(byGroups, list.purpose());
            isOpen = passed.contains(false);
            IntUnaryOperator finerEnd = at -> at == 0
                            || (at + 1 < groups.size()
                                    && groups.get(at + 1).rank()
                                            > groups.get(at).rank())
                    ? at + 1
                    : at;
            Set<Integer> dropped = IntStream.range(0, groups.size())
                    .filter(at -> !passed.get(at))
                    .map(finerEnd)
                    .boxed()
                    .collect(Collectors.toSet());
            joinWhere(groups, dropped::contains, list.areLevels());
        }
    }

    private static RowExpr withClasses(RowExpr test, CountedClasses classes) {
        Stream<RowExpr> within = classes.strict().stream()
                .flatMap(flag -> Stream.of(flag, flag.map(UnaryOp.NOT)))
                .map(flag -> test.zip(BinaryOp.AND, flag));
        return RowExpr.concat(Stream.concat(Stream.of(test), within).toList());
    }

    /** Joins each group at such a position with the one before it. */
    private static void joinWhere(List<CertifiedGroup> groups, IntPredicate joins, boolean areLevels) {
        for (int at = groups.size() - 1; at > 0; at--) {
            if (joins.test(at)) {
                groups.set(at - 1, groups.get(at - 1).joinedWith(groups.remove(at), areLevels));
            }
        }
    }

    private List<Boolean> passing(List<Fragment> sums, Purpose purpose) {
        return judge.objectionsTo(sums, purpose).stream().map(List::isEmpty).toList();
    }
}
