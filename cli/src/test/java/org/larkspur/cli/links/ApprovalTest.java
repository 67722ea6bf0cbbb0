package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.X;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Partial;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.approval.Approver;
import org.larkspur.planner.rewrite.FuseProducts;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.AuditFindings;
import org.larkspur.site.boundary.ScriptPolicy;
import org.larkspur.site.policy.SitePolicy;

/** A site that admits one script, and a coordinator that opens that script and then sends what it likes. */
@Timeout(120)
class ApprovalTest {
    private static final String SCRIPT = """
            X = read("loans")
            A = removeEmpty(target = X, margin = "rows", select = X[, 1] > $floor)
            w = matrix(0.1, rows = 3, cols = 1)
            memory = A[, 2]
            while (sum(w) < 100) {
              memory = tanh(A %*% w - memory)
              w = w + t(A) %*% (memory + 2)
            }
            write(w, "w")
            """;
    private static final Map<String, Object> ARGS = Map.of("floor", 8L);

    private static final Cohort COHORT = above(8);
    private static final Matrix WEIGHTS = Matrix.column(0.3, -0.2, 0.1);

    private Simulation world;
    private TestSite site;
    private Federation job;

    @BeforeEach
    void approveAndOpen(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        site = world.lender1;
        Catalog catalog = world.hub().catalog();
        Approver.Draft draft = Approver.draft(Subject.of(SCRIPT, ARGS), Script.compile(SCRIPT), ARGS, catalog);
        assertThat(draft.whole()).isTrue();
        JsonFile.write(site.root.resolve("approval.json"), draft.approval());
        admitOnly("approval.json");
        job = open("job", SCRIPT, ARGS);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void anotherScriptOrOtherArgumentsAreNotEvenOpened() {
        assertDenied(SCRIPT + "print(1)", ARGS);
        assertDenied(SCRIPT, Map.of("floor", 9L));
        assertDenied(SCRIPT, Map.of("floor", "8"));
        assertDenied(SCRIPT, Map.of());
    }

    @Test
    void theLoopMayRunFarLongerThanAnyRehearsal() throws Exception {
        assertThat(answerTo(gradient(COHORT, memory(200)))).isInstanceOf(Cells.class);
    }

    /** Such a loss makes the descent ask for its path over all rows, with the mask as a weight. */
    @Test
    void aDescentThatRecordsAMaskedLossMayRunAhead() throws Exception {
        String descent = """
                X = read("loans"); y = X[, 2] > 10; inside = X[, 1] > 8; w = matrix(0, 3, 1); loss = 0
                for (i in 1:20) {
                  z = X %*% w; loss = sum((log(1 + exp(z)) - y * z) * inside)
                  w = w - 1e-6 * t(X) %*% ((sigmoid(z) - y) * inside)
                }
                write(w, "w"); write(loss, "loss")
                """;
        Approver.Draft draft = Approver.draft(
                Subject.of(descent, Map.of()),
                Script.compile(descent),
                Map.of(),
                world.hub().catalog());
        JsonFile.write(site.root.resolve("descent.json"), draft.approval());
        admitOnly("descent.json");
        job = open("descent", descent, Map.of());
        RowExpr label = X.select(1).zip(BinaryOp.GREATER, RowExpr.constant(10));
        Function<RowExpr, Fragment> weighted = weight -> new Fragment.LogisticPath(
                Cohort.allOf(LOANS),
                X,
                label,
                weight,
                RowExpr.constant(0),
                new PathPoints(Matrix.column(0.03, -0.02, 0.01)),
                new PathTerms(true, false, 512, 0, 0));

        assertThat(answerTo(weighted.apply(COHORT.filters().getFirst()))).isInstanceOf(Cells.class);
        assertThat(answerTo(weighted.apply(above(9).filters().getFirst()))).isEqualTo(Refusal.NOT_ADMITTED);
        assertThat(answerTo(weighted.apply(RowExpr.ONE))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void forgedFragmentsAreRefusedAlthoughTheRulesWouldPassThem() throws Exception {
        RowExpr memory = memory(3);
        List<Fragment> forgeries = List.of(
                gradient(above(9), memory),
                gradient(Cohort.allOf(LOANS), memory),
                gradient(COHORT.and(List.of(X.select(1).zip(BinaryOp.GREATER, RowExpr.constant(0)))), memory),
                gradient(COHORT, memory.map(UnaryOp.EXP)),
                gradient(COHORT, step(X.select(2))),
                new Fragment.Cross(COHORT, X, memory.zip(BinaryOp.ADD, RowExpr.constant(3))),
                new Fragment.Cross(COHORT, X.select(0, 1), memory.zip(BinaryOp.ADD, RowExpr.constant(2))),
                new Fragment.Sums(COHORT, memory.zip(BinaryOp.ADD, RowExpr.constant(2))),
                new Fragment.Moments(COHORT, X, X, RowExpr.ONE));
        for (Fragment forgery : forgeries) {
            assertThat(answerTo(forgery)).isEqualTo(Refusal.NOT_ADMITTED);
        }
        assertThat(site.lines("partial")).isEmpty();

        admitOnly("*");
        for (Fragment forgery : forgeries) {
            assertThat(answerTo(forgery)).isInstanceOf(Partial.class);
        }
    }

    @Test
    void aFusedScoresPremiseIsAdmittedWhateverItsCoefficientsComeTo() throws Exception {
        String carried = """
                X = read("loans"); score = X %*% matrix(0.1, 3, 1)
                for (i in 1:3) score = score + X %*% abs(t(X) %*% tanh(score))
                write(sum(score ^ 2), "s")
                """;
        Approver.Draft draft = Approver.draft(
                Subject.of(carried, Map.of()),
                Script.compile(carried),
                Map.of(),
                world.hub().catalog());
        JsonFile.write(site.root.resolve("carried.json"), draft.approval());
        admitOnly("carried.json");
        job = open("carried", carried, Map.of());

        for (double limit : FuseProducts.CELL_LIMITS) {
            assertThat(answerTo(new Bound(X, limit).count(Cohort.allOf(LOANS)))).isNotEqualTo(Refusal.NOT_ADMITTED);
        }
        assertThat(answerTo(new Bound(X, 12).count(Cohort.allOf(LOANS)))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void everyApprovalOfAScriptCounts() throws Exception {
        Approval other = Approver.draft(
                        Subject.of(SCRIPT, ARGS),
                        Script.compile(SCRIPT),
                        Map.of("floor", 9L),
                        world.hub().catalog())
                .approval();
        JsonFile.write(site.root.resolve("other.json"), other);
        admitOnly("approval.json", "other.json");

        RowExpr memory = memory(3);
        for (Cohort cohort : List.of(COHORT, above(9))) {
            answersTo(new Work(List.of(gradient(cohort, memory.kept())), Set.of(memory.lineage())));
            Work recalling = new Work(List.of(gradient(cohort, step(memory.recalled()))), Set.of(memory.lineage()));
            assertThat(answersTo(recalling).getFirst()).isInstanceOf(Cells.class);
        }
        assertThat(answerTo(gradient(above(10), memory))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void aForgeryDoesNotFailTheFragmentsBesideIt() throws Exception {
        Work work = new Work(List.of(new Fragment.Sums(COHORT, X), gradient(COHORT, memory(2))), Set.of());
        List<Answer> answers = answersTo(work);
        assertThat(answers.getFirst()).isEqualTo(Refusal.NOT_ADMITTED);
        assertThat(answers.getLast()).isInstanceOf(Cells.class);
    }

    @Test
    void aRecalledValueIsMatchedByTheRecipeThatTheSiteSaw() throws Exception {
        RowExpr memory = memory(3);
        answersTo(new Work(List.of(gradient(COHORT, memory.kept())), Set.of(memory.lineage())));
        assertThat(answerTo(gradient(COHORT, step(memory.recalled())))).isInstanceOf(Cells.class);
    }

    @Test
    void aValueThatWasKeptBeforeThePolicyChangedCannotBeSmuggledIn() throws Exception {
        RowExpr forged = memory(3).map(UnaryOp.EXP);
        admitOnly("*");
        answersTo(new Work(List.of(gradient(COHORT, forged.kept())), Set.of(forged.lineage())));
        admitOnly("approval.json");

        Work recalling = new Work(List.of(gradient(COHORT, step(forged.recalled()))), Set.of(forged.lineage()));
        assertThat(answersTo(recalling)).containsExactly(new Answer.Forgotten());
        Work keeping = new Work(List.of(gradient(COHORT, step(forged.kept()))), Set.of(forged.lineage()));
        assertThat(answersTo(keeping)).containsExactly(Refusal.NOT_ADMITTED);
        assertThat(answersTo(recalling)).containsExactly(Refusal.NOT_ADMITTED);

        // A step that does not retain the value lets go of it, and of what it matched.
        assertThat(answerTo(gradient(COHORT, step(forged.kept())))).isEqualTo(Refusal.NOT_ADMITTED);
        assertThat(answersTo(recalling)).containsExactly(new Answer.Forgotten());
    }

    @Test
    void aSiteThatHasRestartedGoesOnAndStillRefusesForgeries() throws Exception {
        world.restart(site);
        world.advance(5);
        assertThat(answerTo(gradient(COHORT, memory(3)))).isInstanceOf(Cells.class);
        assertThat(answerTo(gradient(above(9), memory(3)))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void aJobThatNobodyApprovedDoesNotOutliveARestartIntoApprovals() throws Exception {
        admitOnly("*");
        job = open("unapproved", SCRIPT + "print(1)", ARGS);
        world.kill(site);
        admitOnly("approval.json");
        world.restart(site);
        world.advance(5);
        assertThat(answerTo(gradient(COHORT, memory(3)))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void aJobWhoseApprovalIsWithdrawnAfterARestartCannotUseAnother() throws Exception {
        String twin = SCRIPT + "print(1)";
        JsonFile.write(
                site.root.resolve("twin.json"),
                Approver.draft(
                                Subject.of(twin, ARGS),
                                Script.compile(twin),
                                ARGS,
                                world.hub().catalog())
                        .approval());
        admitOnly("approval.json", "twin.json");
        world.restart(site);
        world.advance(5);
        assertThat(answerTo(gradient(COHORT, memory(3)))).isInstanceOf(Cells.class);
        admitOnly("twin.json");
        assertThat(answerTo(gradient(COHORT, memory(3)))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void withdrawingAnApprovalOrLosingItsFileStopsTheNextStep() throws Exception {
        admitOnly();
        assertThat(answerTo(gradient(COHORT, memory(3)))).isEqualTo(Refusal.NOT_ADMITTED);
        admitOnly("missing.json");
        assertThat(answerTo(gradient(COHORT, memory(3)))).isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void theLogKeepsEachScriptAndSaysUnderWhichPolicyEachAggregateLeft() throws Exception {
        answerTo(gradient(COHORT, memory(2)));
        admitOnly("*");
        String other = "# \u2028 \u00e9\n" + SCRIPT;
        for (long floor : new long[] {8, 9}) {
            job = open("floor-" + floor, other, Map.of("floor", floor));
            answerTo(new Fragment.Sums(above(floor), X));
        }
        world.restart(site);
        world.advance(5);
        answerTo(new Fragment.Sums(COHORT, X));

        List<String> kept = new ArrayList<>();
        AuditFindings findings = Audit.of(site.logFolder(), Optional.empty(), Anchors.NONE, kept::add);
        assertThat(findings.problems()).isEmpty();
        assertThat(kept).containsExactly(SCRIPT, other);
        assertThat(findings.jobs())
                .extracting(AuditFindings.Job::policy, AuditFindings.Job::scripts)
                .containsExactly(
                        tuple(ScriptPolicy.APPROVED, List.of(Subject.of(SCRIPT, ARGS))),
                        tuple(ScriptPolicy.ANY, List.of(Subject.of(other, Map.of("floor", 8L)))),
                        tuple(ScriptPolicy.ANY, List.of(Subject.of(other, Map.of("floor", 9L)))));
        assertThat(site.lines("partial"))
                .extracting(line -> line.get("policy").asText())
                .containsExactly("approved scripts", "any script", "any script", "any script");
    }

    @Test
    void anApprovalThatIsWithdrawnDuringAScanStopsItsAnswer() throws Exception {
        Work work = new Work(List.of(gradient(COHORT, memory(3))), Set.of());

        assertThat(world.askWhile(
                                site,
                                () -> {
                                    admitOnly();
                                    return null;
                                },
                                job,
                                work)
                        .getFirst())
                .isEqualTo(Refusal.NOT_ADMITTED);
    }

    @Test
    void approvalsThatBeginDuringAScanScreenItsFragments() throws Exception {
        admitOnly("*");
        Work forged = new Work(List.of(gradient(above(9), memory(3))), Set.of());

        assertThat(world.askWhile(
                                site,
                                () -> {
                                    admitOnly("approval.json");
                                    return null;
                                },
                                job,
                                forged)
                        .getFirst())
                .isEqualTo(Refusal.NOT_ADMITTED);
    }

    /** A range around the script's own floor asks whether any row lies in it. */
    @Test
    void approvalsThatBeginDuringAScanScreenItsRanges() throws Exception {
        Fragment approved = gradient(COHORT, memory(3));
        assertThat(answerTo(approved)).isInstanceOf(Cells.class);
        admitOnly("*");
        Work ranged = new Work(List.of(approved), Set.of(), List.of(withRangeAround(8, approved)));

        List<Answer> answers = world.askWhile(
                site,
                () -> {
                    admitOnly("approval.json");
                    return null;
                },
                job,
                ranged);

        assertThat(answers.getFirst()).isEqualTo(Refusal.NOT_ADMITTED);
    }

    /** The limit of the mode: these weights single out a column, which the script itself would never do. */
    @Test
    void theCoordinatorStillChoosesTheBroadcastValues() throws Exception {
        RowExpr chosen = X.times(Matrix.column(0, 0, 0.05))
                .zip(BinaryOp.SUBTRACT, memory(2))
                .map(UnaryOp.TANH);
        assertThat(answerTo(gradient(COHORT, chosen))).isInstanceOf(Cells.class);
    }

    private static Cohort above(double floor) {
        return Cohort.allOf(LOANS).and(List.of(X.select(0).zip(BinaryOp.GREATER, RowExpr.constant(floor))));
    }

    private static RowExpr memory(int turns) {
        RowExpr memory = X.times(Matrix.column(0.1, 0.1, 0.1))
                .zip(BinaryOp.SUBTRACT, X.select(1))
                .map(UnaryOp.TANH);
        for (int turn = 1; turn < turns; turn++) {
            memory = step(memory);
        }
        return memory;
    }

    private static RowExpr step(RowExpr memory) {
        return X.times(WEIGHTS).zip(BinaryOp.SUBTRACT, memory).map(UnaryOp.TANH);
    }

    private static Fragment gradient(Cohort cohort, RowExpr memory) {
        return new Fragment.Cross(cohort, X, memory.zip(BinaryOp.ADD, RowExpr.constant(2)));
    }

    private static RangeCheck withRangeAround(double constant, Fragment fragment) {
        List<RowExpr> nodes =
                RowExpr.inputsFirst(fragment.roots()).stream().distinct().toList();
        List<RangeCheck.Step> steps = nodes.stream()
                .map(node -> new RangeCheck.Step(
                        node.inputs().stream().map(nodes::indexOf).toList(),
                        node.equals(RowExpr.constant(constant))
                                ? Matrix.column(constant - 0.5, constant + 0.5)
                                : RangeCheck.Step.EXACT))
                .toList();
        List<Integer> roots = fragment.roots().stream().map(nodes::indexOf).toList();
        return new RangeCheck(fragment, RangeCheck.Scope.KINK, steps, roots, Matrix.scalar(0));
    }

    private void admitOnly(String... scripts) throws IOException {
        new SitePolicy(50, Set.of("*"), Set.of("*"), Set.of(scripts), Set.of()).write(site.policyFile());
    }

    private Federation open(String name, String script, Map<String, Object> args) throws Exception {
        Submission submission = new Submission(new AnalystId("ada"), script, new TreeMap<>(args));
        return world.finish(world.begin(() -> world.hub().open(Questions.attempt(name), submission, Set.of(LOANS))));
    }

    private void assertDenied(String script, Map<String, Object> args) {
        assertThatThrownBy(() -> open(UUID.randomUUID().toString(), script, args))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.POLICY_DENIED));
    }

    private Answer answerTo(Fragment fragment) throws Exception {
        return answersTo(new Work(List.of(fragment), Set.of())).getFirst();
    }

    private List<Answer> answersTo(Work work) throws Exception {
        return world.finish(
                world.begin(() -> job.exchange(Map.of(site.id, work)).get(site.id)));
    }
}
