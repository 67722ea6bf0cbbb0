package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.Borrowers.BUREAU;
import static org.larkspur.site.store.Borrowers.link;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.store.Borrowers;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.StoreSettings;

/** The gate and the part rule, where rows name their borrowers. */
class PeopleRuleTest {
    @TempDir
    Path root;

    private SiteStore store;

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void oneBorrowersSixtyRowsAreTooFew() throws IOException {
        open(IntStream.range(0, 9000).map(row -> row < 60 ? 0 : row), person -> person == 0 ? 700 : 0);

        assertThat(sum()).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
    }

    @Test
    void sixtyBorrowersWithARowEachAreEnough() throws IOException {
        open(IntStream.range(0, 9000), person -> person < 60 ? 700 + person : 0);

        assertThat(sum()).isNotInstanceOf(Refusal.class);
    }

    @Test
    void oneBorrowerMayNotDominateASumWithSeveralRows() throws IOException {
        open(
                IntStream.range(0, 2000).map(row -> row < 4 ? 0 : row),
                person -> person == 0 ? 1e4 : 1 + person % 3 / 4.0);

        assertThat(sum()).isEqualTo(Refusal.DOMINATED_CELL);
    }

    @Test
    void ordinaryRepeatsPass() throws IOException {
        open(IntStream.range(0, 2000).map(row -> row / 4), person -> 1 + person % 17);

        assertThat(sum()).isNotInstanceOf(Refusal.class);
    }

    /** A job without that lender could be subtracted from one with it. */
    @Test
    void aSumIsRefusedThatOnlyOnePersonOfOneLendersRangeHasAPartIn() throws IOException {
        open(IntStream.range(0, 2000), person -> person < 300 || person == 1500 ? 10 + person % 17 : 0);
        link(store, "north", IntStream.range(0, 1000));
        link(store, "south", IntStream.range(1000, 1400));
        assertThat(sum()).isNotInstanceOf(Refusal.class);

        link(store, "west", IntStream.range(1400, 2000));
        assertThat(sum()).isInstanceOf(Refusal.class);
    }

    @Test
    void missesMayBeCountedAfterSomeHaveBecomeHitsButOneNewHitIsNotSummed() throws IOException {
        IntToDoubleFunction rare = person -> person < 300 || person == 1100 ? 10 + person % 17 : 0;
        open(IntStream.range(0, 1000), rare);
        link(store, "north", IntStream.range(0, 2000));
        store.publish(Map.of(BUREAU, Borrowers.rows(IntStream.range(0, 1400), rare)));

        assertThat(sum(x -> x.map(UnaryOp.IS_NAN))).isNotInstanceOf(Refusal.class);
        assertThat(sum(x -> x.map(UnaryOp.IS_NAN).choose(RowExpr.constant(0), x)))
                .isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @Test
    void aPartnerCountsThePeopleOfItsRanges() throws IOException {
        open(IntStream.range(0, 5000), person -> person == 0 ? 700 : 0);
        link(store, "north", IntStream.range(0, 5000).map(row -> row < 50 ? 0 : row));

        assertThat(sum()).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
    }

    private void open(IntStream people, IntToDoubleFunction ofPerson) throws IOException {
        Secret secret = new Secret(Files.writeString(root.resolve("own.key"), "known only to this site"));
        store = SiteStore.open(
                new StoreSettings(
                        new SiteId("credit"),
                        root.resolve("state"),
                        root.resolve("marks"),
                        secret,
                        secret,
                        () -> 50,
                        Duration.ZERO,
                        List.of(),
                        () -> true,
                        "",
                        true),
                Map.of(BUREAU, Borrowers.rows(people, ofPerson)));
    }

    private Answer sum() {
        return sum(x -> x);
    }

    private Answer sum(UnaryOperator<RowExpr> terms) {
        Snapshot rows = store.current();
        RowExpr x = RowExpr.source(BUREAU, rows.tables().get(BUREAU).cols()).select(0);
        Work work = new Work(List.of(new Fragment.Sums(Cohort.allOf(BUREAU), terms.apply(x))), Set.of());
        try (Evaluator evaluator = new Evaluator(1, 1 << 26, root.resolve("spill"))) {
            PartRule.Step step = new PartRule.Step(
                    new AttemptId(new JobId("job"), 1),
                    new AnalystId("ann"),
                    JobScript.knownBy(Optional.empty()),
                    new Approvals(SitePolicy.OPEN.withScripts(Set.of())),
                    rows,
                    50,
                    work,
                    0,
                    false);
            return new PartRule(
                            evaluator,
                            new PolicyChecks(evaluator.workMemory()),
                            CertificateFiles.in(store),
                            store::fillsOf)
                    .answer(step, admitted -> evaluator.evaluate(step.attempt(), step.analyst(), rows, 50, admitted))
                    .join()
                    .getFirst()
                    .answer();
        }
    }
}
