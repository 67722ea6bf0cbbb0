package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;

/** A site believes nothing of a call: neither that its arguments have their types, nor that its fragments follow from them. */
class ArgumentRulesTest {
    private static final String SCRIPT = """
            #@ data: dataset
            #@ where?: cohort
            #@ columns?: columns
            #@ others?: columns
            #@ by?: grouping
            #@ weight?: weight
            #@ model?: model of glm
            #@ grid?: penalties
            #@ fill?: free numbers
            #@ label?: column
            #@ balanced?: class flag of label
            #@ event_weight?: class weight of label
            #@ power?: tenths from 0 to 3
            #@ link?: one of logit probit
            """;
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final DatasetName PRODUCTS = new DatasetName("products");
    private static final Schema SCHEMA = new Schema(List.of(
            Column.number("income"),
            Column.number("debt"),
            Column.number("age"),
            new Column("term", Column.Kind.TEXT, List.of("long", "short"))));
    private static final List<Holding> HELD = List.of(
            new Holding(new SiteId("north"), LOANS, SCHEMA, 1000, 0, new KeyDigest(1, 2)),
            new Holding(
                    new SiteId("north"),
                    PRODUCTS,
                    new Schema(List.of(Column.number("months"))),
                    1000,
                    0,
                    new KeyDigest(1, 2)));
    private static final RowExpr X = RowExpr.source(LOANS, 4);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            where   ~ term == "long" & (30 <= age | is.nan(age))  ~
            where   ~ !in(fold(5, 7), 1, 2) & bureau.score > 1    ~
            where   ~ age < 31                                    ~ UNDECLARED_COHORT
            where   ~ age + 1 < 30                                ~ UNDECLARED_COHORT
            where   ~ age < debt                                  ~ UNDECLARED_COHORT
            where   ~ term == "long" | income == 30               ~ UNDECLARED_COHORT
            where   ~ is.nan(income)                              ~ UNDECLARED_COHORT
            where   ~ fold(11, 7) != 1                            ~ UNDECLARED_COHORT
            where   ~ fold(5, 8, income) != 1                     ~ UNDECLARED_COHORT
            where   ~ site("north")                               ~ UNDECLARED_COHORT
            where   ~ income > 1 | bureau.score > 1               ~ UNFIT_ARGUMENT
            where   ~ (age < 30                                   ~ UNFIT_ARGUMENT
            columns ~ loans, `debt`:age, log(1 + debt), age >= 30 ~
            columns ~ finite(min(loans.debt / income, 5))         ~
            columns ~ min(debt / income, 5.1)                     ~ UNDECLARED_COLUMN
            columns ~ log(1.5 + debt)                             ~ UNDECLARED_COLUMN
            columns ~ debt ^ 40                                   ~ UNDECLARED_COLUMN
            columns ~ abs(debt)                                   ~ UNDECLARED_COLUMN
            columns ~ income / (age - 41)                         ~ UNDECLARED_COLUMN
            columns ~ income * (term == "long")                   ~ UNDECLARED_COLUMN
            columns ~ is.nan(sqrt(age - 41))                      ~ UNDECLARED_COLUMN
            columns ~ term == "long" & age < 30                   ~ UNDECLARED_COLUMN
            by      ~ debt                                        ~
            by      ~ age >= 30                                   ~
            by      ~ finite(min(debt / income, 5))               ~
            by      ~ finite(log(1 + debt))                       ~ UNDECLARED_GROUPING
            by      ~ debt / age                                  ~ UNDECLARED_GROUPING
            by      ~ debt > 5                                    ~ UNDECLARED_COLUMN
            weight  ~ debt                                        ~
            weight  ~ finite(log(age))                            ~
            weight  ~ finite(log(debt))                           ~ UNDECLARED_WEIGHT
            weight  ~ income                                      ~ UNDECLARED_WEIGHT
            model   ~ job:a round at north south; model 1x1 2     ~
            model   ~ job:a round at south; model 1x1 2           ~ TYPED_IN
            model   ~ job:a fine at north; model 1x1 2            ~ NOT_ROUND
            model   ~ model 1x1 2                                 ~ TYPED_IN
            grid    ~ 0 0.03 200                                  ~
            grid    ~ 1 1.1                                       ~ NOT_ROUND
            fill    ~ 0                                           ~ TYPED_IN
            link    ~ step                                        ~ UNFIT_ARGUMENT
            cut     ~ 5                                           ~ UNFIT_ARGUMENT
            """)
    void anArgumentIsJudgedByItsType(String name, String value, Refusal refusal) throws IOException {
        assertThat(screen("own.dml", SCRIPT, Map.of(name, value)).objection()).isEqualTo(Optional.ofNullable(refusal));
    }

    @Test
    void classesAreWeighedOnlyIfTheLabelIsZeroOrOne() throws IOException {
        Map<DatasetName, Matrix> rows =
                Map.of(LOANS, new Matrix(2, 4, new double[] {17_514.67, 0, 30, 1, 1, 1, 40, 2}));
        for (String procedure : List.of("crossfit", "select")) {
            for (Map.Entry<String, Object> how : Map.<String, Object>of(
                            "balanced", true, "event_weight", 17_500L, "non_event_weight", 0.5)
                    .entrySet()) {
                for (String label : List.of("income", "debt")) {
                    Map<String, Object> args = Map.of(
                            "columns", "age", "folds", "fold(2, 7)", "label", label, how.getKey(), how.getValue());
                    assertThat(screen("library", Procedures.TEXTS.get(procedure), args)
                                    .probes())
                            .filteredOn(probe ->
                                    probe.otherwise() == Refusal.CLASS_WEIGHTS && probe.least() == Long.MAX_VALUE)
                            .map(probe -> ((Cells) PlainEvaluator.evaluate(probe.sums(), rows))
                                    .values()
                                    .get(0, 0))
                            .containsExactly(label.equals("income") ? 1.0 : 0.0);
                }
            }
        }
        assertThat(screen("own.dml", SCRIPT, Map.of("label", "income", "balanced", false, "event_weight", 1L))
                        .probes())
                .isEmpty();
    }

    @Test
    void noTypedNumberSelectsAClassOrMovesAPowerByAHair() throws IOException {
        assertThat(screen("own.dml", SCRIPT, Map.of("label", "term", "event_weight", 0L))
                        .objection())
                .contains(Refusal.CLASS_WEIGHTS);
        assertThat(screen("own.dml", SCRIPT, Map.of("power", 1.51)).objection()).contains(Refusal.NOT_ROUND);
        assertThat(screen("own.dml", SCRIPT, Map.of("power", 1.7, "label", "term", "event_weight", 0.37))
                        .objection())
                .isEmpty();
    }

    @Test
    void aSegmentMayBeOfADatasetsOnlyColumn() throws IOException {
        Screen screen = screen("own.dml", SCRIPT, Map.of("where", "products.months < 36", "columns", "debt"));
        RowExpr months = RowExpr.source(PRODUCTS, 1);

        for (RowExpr spelling : List.of(months, months.select(0))) {
            assertThat(screen.objectionTo(new Fragment.Sums(below(spelling, 36), X.select(1)), Set.of()))
                    .isEmpty();
            assertThat(screen.objectionTo(new Fragment.Sums(below(spelling, 37), X.select(1)), Set.of()))
                    .isPresent();
        }
    }

    @Test
    void aModelIsNotPutOnOtherColumns() throws IOException {
        Map<String, Object> args =
                Map.of("model", "job:a round at north; model 1x1 2", "columns", "debt, age", "others", "age, debt");
        assertThat(screen("own.dml", SCRIPT, args).objection()).contains(Refusal.TYPED_IN);
    }

    @Test
    void aFragmentKeepsToTheCohortTheColumnsAndTheOperators() throws IOException {
        Screen screen = screen("own.dml", SCRIPT, Map.of("where", "age < 30", "columns", "debt"));
        RowExpr debt = X.select(1);
        Cohort young = below(X.select(2), 30);

        assertThat(screen.objectionTo(
                        new Fragment.Cross(
                                young, debt, debt.zip(BinaryOp.ADD, RowExpr.ONE).kept()),
                        Set.of()))
                .isEmpty();
        for (Fragment forged : List.of(
                new Fragment.Sums(Cohort.allOf(LOANS), debt),
                new Fragment.Sums(below(X.select(2), 31), debt),
                new Fragment.Sums(young.and(below(debt, 5).filters()), debt),
                new Fragment.Sums(young, X.select(0)),
                new Fragment.Sums(young, X.select(2)),
                new Fragment.Sums(young, X),
                new Fragment.Sums(young, debt.map(UnaryOp.EXP)),
                new Fragment.Moments(young, X.kept(), X, RowExpr.ONE),
                new Fragment.Extremes(young, debt, true))) {
            assertThat(screen.objectionTo(forged, Set.of()))
                    .contains(new Verdict.Refused(Refusal.NOT_OF_THE_PROCEDURE));
        }
    }

    @Test
    void anotherVersionOfTheLibraryNeedsConsent() throws IOException {
        assertThat(objectionToTheLibraryUnder("library")).isEmpty();
        assertThat(folder.resolve("marks/library")).hasContent(LibraryConsent.ENTRY);

        Files.writeString(folder.resolve("marks/library"), "library@0123456789abcdef");
        assertThat(objectionToTheLibraryUnder("library")).contains(Refusal.UNAPPROVED_LIBRARY);
        assertThat(objectionToTheLibraryUnder("library@0123456789abcdef")).contains(Refusal.UNAPPROVED_LIBRARY);
        assertThat(objectionToTheLibraryUnder(LibraryConsent.ENTRY)).isEmpty();
    }

    private Optional<Refusal> objectionToTheLibraryUnder(String entry) throws IOException {
        return screen(entry, Procedures.TEXTS.get("pca_eigen"), Map.of("columns", "debt"))
                .objection();
    }

    private static Cohort below(RowExpr column, double cut) {
        return new Cohort(LOANS, List.of(column.zip(BinaryOp.LESS, RowExpr.constant(cut))));
    }

    private Screen screen(String entry, String script, Map<String, Object> args) throws IOException {
        Files.writeString(folder.resolve("own.dml"), SCRIPT);
        Path file = Files.writeString(folder.resolve("policy.json"), """
                {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["%s"], "masked_joins_with": ["*"],
                 "segments": {"loans": {"term": [], "age": [30]}, "products": {"months": [36]}}, "fold_seeds": [7],
                 "derived": {"loans": ["gone * 2", "min(debt / income, 5)"]}, "weights": {"loans": ["debt", "log(age)"]}}
                """.formatted(entry));
        Map<String, Object> all = new HashMap<>(args);
        all.put("data", "loans");
        PolicyFile policy = new PolicyFile(file, new LibraryConsent(Optional.of(folder.resolve("marks"))));
        return JobScript.of(Sha256.hex(script), all).under(policy.approvals(), HELD);
    }
}
