package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.Combined;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.sums.CellSum;
import org.larkspur.coordinator.sums.TableSum;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.MemoryAccount;

class StepAnswersTest {
    private static final int SITES = 100;
    private static final int COLS = 200;
    private static final int ROWS = 3;
    private static final DataVersion PINNED = new DataVersion("v1");
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final RowExpr X = RowExpr.source(LOANS, COLS);
    private static final Fragment SUMS = new Fragment.Sums(Cohort.allOf(LOANS), X);
    private static final Fragment TABLE = new Fragment.Moments(Cohort.allOf(LOANS), X, X, RowExpr.ONE);

    private static final Set<SiteId> ALL_SITES =
            IntStream.range(0, SITES).mapToObj(StepAnswersTest::site).collect(Collectors.toSet());

    private final TableSums shared = new TableSums(1 << 24);
    private final Map<Object, Long> charged = new HashMap<>();

    @Test
    void theOrderOfArrivalChangesNoBitOfATableWhoseSitesChoseTheirOwnPivots() throws Exception {
        Combined.Tabled first =
                ((TableSum) ask(TABLE, new TableSums(0), 1, StepAnswersTest::sent)).merged(ALL_SITES, ROWS * SITES);
        Combined.Tabled second =
                ((TableSum) ask(TABLE, new TableSums(0), 2, StepAnswersTest::sent)).merged(ALL_SITES, ROWS * SITES);

        assertThat(second.total().sum()).isEqualTo(first.total().sum());
        assertThat(second.total().magnitudes()).isEqualTo(first.total().magnitudes());
        double pooled = IntStream.range(0, SITES)
                .mapToDouble(site -> tableOf(site, first.leftPivot()).cells().get(3, 7))
                .sum();
        assertThat(first.total().sum().get(3, 7)).isCloseTo(pooled, withinPercentage(1e-10));
    }

    @Test
    void aJobNeitherHoldsNorPaysForEachSitesPart() throws Exception {
        List<WeakReference<double[]>> parts = new ArrayList<>();
        Answer table = ask(TABLE, shared, 1, site -> {
            SentTable sent = sent(site);
            parts.add(new WeakReference<>(sent.copy().orElseThrow().cells().values()));
            return sent;
        });
        Answer sums = ask(SUMS, shared, 1, site -> new Cells(Matrix.filled(1, COLS, site)));
        System.gc();

        assertThat(parts).allMatch(part -> part.refersTo(null));
        assertThat(charged.get(table)).isLessThan(10L * COLS * COLS);
        assertThat(charged.get(this)).isLessThan(10L * COLS);
        assertThat(((CellSum) sums).total().sum().get(0, 0)).isEqualTo(4950);
    }

    @Test
    void aTableThatWasMergedNeedsOnlyItsDigestsConfirmed() throws Exception {
        Answer first = ask(TABLE, shared, 1, StepAnswersTest::sent);

        assertThat(ask(TABLE, shared, 2, site -> new SentTable(digestOf(site), Optional.empty())))
                .isSameAs(first);
    }

    @Test
    void aSiteThatSendsOtherBitsGetsANewSumWhichLaterJobsShare() throws Exception {
        Answer old = ask(TABLE, shared, 1, StepAnswersTest::sent);
        IntFunction<Answer> rebuilt = site -> sent(site == 5 ? SITES : site);
        StepAnswers step = step(TABLE, shared);

        assertThat(step.beginTry(this).of(site(5), answered(rebuilt.apply(5)))).isEqualTo(new SiteReply.CopyLost(true));
        assertThat(step.beginTry(this).of(site(6), answered(new SentTable(digestOf(6), Optional.empty()))))
                .isEqualTo(new SiteReply.CopyLost(false));
        Answer fresh = finish(step, 1, rebuilt);
        assertThat(fresh).isNotSameAs(old).isSameAs(ask(TABLE, shared, 2, rebuilt));
    }

    @Test
    void nothingIsAddedFromAnotherVersionOrShapeOrAnEarlierTry() throws Exception {
        StepAnswers step = step(SUMS, shared);
        Cells ones = new Cells(Matrix.filled(1, COLS, 1));
        ReplyCollector.Intake broken = step.beginTry(this);
        var _ = broken.of(site(0), answered(ones));
        for (SiteReply.Answered wrong : List.of(
                new SiteReply.Answered(new DataVersion("v2"), List.of(ones), List.of()),
                answered(new Cells(Matrix.scalar(1))))) {
            assertThat(broken.of(site(1), wrong)).isSameAs(wrong);
            assertThatThrownBy(() -> step.of(site(1), wrong)).isInstanceOf(LarkspurException.class);
        }

        assertThat(((CellSum) finish(step, 1, _ -> ones)).total().sum().get(0, 0))
                .isEqualTo(SITES);
    }

    @Test
    void aSumIsMergedOnlyForTheSitesThatItHas() throws Exception {
        TableSum sum = (TableSum) ask(TABLE, shared, 1, StepAnswersTest::sent);

        assertThatThrownBy(() -> sum.merged(Set.of(site(0)), ROWS)).isInstanceOf(IllegalStateException.class);
        assertThat(sum.merged(ALL_SITES, ROWS * SITES).total().sum().get(COLS, COLS))
                .isEqualTo(ROWS * SITES);
    }

    /** A table of another shape makes the merge throw half way, as a full heap would. */
    @Test
    void aMergeThatFailsTakesNoTableOutOfTheSum() {
        TableSum sum = new TableSum((Fragment.Moments) TABLE);
        Matrix wide = Matrix.filled(1, COLS + 1, 1);
        sum.add(site(0), 0, sent(0).copy().orElseThrow());
        sum.add(site(1), 1, new MomentTable(wide, wide, Matrix.filled(COLS + 2, COLS + 2, 1)));

        assertThatThrownBy(() -> sum.merged(Set.of(site(0), site(1)), ROWS))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(sum.sites()).containsExactlyInAnyOrder(site(0), site(1));
    }

    @Test
    void aSumToWhichATableWasAddedInPartIsReplaced() throws Exception {
        Map<SiteId, DataVersion> versions = ALL_SITES.stream().collect(Collectors.toMap(site -> site, _ -> PINNED));
        TableSum spoilt = shared.of(new TableSums.Key(TABLE.lineage(), versions), (Fragment.Moments) TABLE);
        MomentTable tooShort = new MomentTable(Matrix.row(0), Matrix.row(0), Matrix.filled(2, 2, 1));
        assertThatThrownBy(() -> spoilt.add(site(5), 5, tooShort)).isInstanceOf(IndexOutOfBoundsException.class);
        StepAnswers step = step(TABLE, shared);

        assertThat(step.beginTry(this).of(site(5), answered(sent(5)))).isEqualTo(new SiteReply.CopyLost(true));
        assertThat(finish(step, 1, StepAnswersTest::sent)).isNotSameAs(spoilt);
    }

    private Answer ask(Fragment fragment, TableSums sums, int order, IntFunction<Answer> answers)
            throws InterruptedException {
        return finish(step(fragment, sums), order, answers);
    }

    private StepAnswers step(Fragment fragment, TableSums sums) {
        Map<SiteId, Work> work = new HashMap<>();
        Map<SiteId, DataVersion> versions = new HashMap<>();
        for (int site = 0; site < SITES; site++) {
            work.put(site(site), new Work(List.of(fragment), Set.of()));
            versions.put(site(site), PINNED);
        }
        return new StepAnswers(work, versions, sums, true, new MemoryAccount() {
            @Override
            public void hold(Object part, long cells) {
                charged.put(part, cells);
            }

            @Override
            public void share(Map<?, Long> cellsByKey) {
                charged.putAll(cellsByKey);
            }
        });
    }

    /** Returns what stands in for every site's answer. */
    private Answer finish(StepAnswers step, int order, IntFunction<Answer> answers) throws InterruptedException {
        List<Integer> arrivals =
                new ArrayList<>(IntStream.range(0, SITES).boxed().toList());
        Collections.shuffle(arrivals, new Random(order));
        ReplyCollector.Intake intake = step.beginTry(this);
        List<Answer> held = arrivals.stream()
                .flatMap(site ->
                        step
                                .of(site(site), (SiteReply.Answered)
                                        intake.of(site(site), answered(answers.apply(site))))
                                .stream())
                .distinct()
                .toList();
        step.keepTables();
        assertThat(held).hasSize(1);
        return held.getFirst();
    }

    private static SiteReply.Answered answered(Answer answer) {
        return new SiteReply.Answered(PINNED, List.of(answer), List.of());
    }

    private static SentTable sent(int site) {
        return new SentTable(
                digestOf(site),
                Optional.of(tableOf(site, Cellwise.tabulate(1, COLS, (_, col) -> (site + col) % 3 * 50))));
    }

    private static MomentTable tableOf(int site, Matrix pivots) {
        Random random = new Random(site);
        Matrix rows = Cellwise.tabulate(
                ROWS, COLS + 1, (_, col) -> col == COLS ? 1 : random.nextGaussian(60, 5) - pivots.get(0, col));
        return new MomentTable(
                pivots,
                pivots,
                Cellwise.tabulate(
                        COLS + 1,
                        COLS + 1,
                        (i, j) -> rows.get(0, i) * rows.get(0, j)
                                + rows.get(1, i) * rows.get(1, j)
                                + rows.get(2, i) * rows.get(2, j)));
    }

    private static ByteString digestOf(int site) {
        return ByteString.copyFromUtf8("table " + site);
    }

    private static SiteId site(int number) {
        return new SiteId("lender-" + number);
    }
}
