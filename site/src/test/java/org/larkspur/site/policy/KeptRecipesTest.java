package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;

class KeptRecipesTest {
    private static final RowExpr X = RowExpr.source(GuardedSite.LOANS, 400);
    private static final Cohort EVERYONE = Cohort.allOf(GuardedSite.LOANS);

    private final Random random = new Random(1);
    private final KeptRecipes recipes = new KeptRecipes();
    private RowMemory memory;
    private KeptValues values;

    /** The carried value's whole recipe, as the coordinator knows it. */
    private RowExpr carried = X.select(0);

    @BeforeEach
    void open(@TempDir Path spill) {
        memory = new RowMemory(16 << 20, 0, spill);
        values = new KeptValues(memory);
        sum(EVERYONE, carried.kept());
    }

    private Optional<Fragment> sum(Cohort cohort, RowExpr terms) {
        Work work = new Work(List.of(new Fragment.Sums(cohort, terms)), Set.of(carried.lineage()));
        Optional<Fragment> plain = recipes.spelledOut(work).getFirst();
        recipes.chargeTo(values);
        return plain;
    }

    /** With 320 kB of new weights, none of them for the last column. */
    private Optional<Fragment> turn(UnaryOperator<RowExpr> curve) {
        double[] shocks = new double[400 * 100];
        for (int i = 0; i < 399 * 100; i++) {
            shocks[i] = random.nextGaussian() * (1 + i % 100);
        }
        RowExpr change = curve.apply(X.times(new Matrix(400, 100, shocks))).fold(RowFold.SUM);
        RowExpr asSent = carried.recalled().zip(BinaryOp.MULTIPLY, change).kept();
        carried = carried.zip(BinaryOp.MULTIPLY, change);
        return sum(EVERYONE, asSent);
    }

    private Optional<Fragment> smoothTurn() {
        return turn(score -> score.map(UnaryOp.SIGMOID));
    }

    @Test
    void theWeightsOfPastTurnsAreNotHeld() {
        for (int month = 0; month < 240; month++) {
            assertThat(smoothTurn()).isPresent();
        }
        Set<Matrix> held = Collections.newSetFromMap(new IdentityHashMap<>());
        for (RowExpr step : RowExpr.inputsFirst(
                sum(EVERYONE, carried.recalled()).orElseThrow().roots())) {
            if (step.op() instanceof RowOp.Product(Matrix factor)) {
                held.add(factor);
            }
        }
        long weightBytes = 320_000L * held.size();

        assertThat(weightBytes).isLessThan(2 << 20);
        assertThat(memory.budget().used()).isBetween(weightBytes, 2L << 20);
        values.close();
        assertThat(memory.budget().used()).isZero();
        assertThat(sum(EVERYONE, carried.recalled())).isEmpty();
    }

    @Test
    void anOutlineHasTheColumnsAndTheScaleOfItsRecipe() {
        Fragment outline = smoothTurn().orElseThrow();
        while (!Scales.leaveTheRange(new Fragment.Sums(EVERYONE, carried))) {
            assertThat(Scales.leaveTheRange(outline)).isFalse();
            outline = turn(score -> score).orElseThrow();
        }

        assertThat(Scales.leaveTheRange(outline)).isTrue();
        assertThat(columnsBeneath(outline.operands().getFirst())).hasSize(399).isEqualTo(columnsBeneath(carried));
    }

    private static List<RecipeColumn> columnsBeneath(RowExpr recipe) {
        return RecipeColumn.beneath(List.of(RecipeColumn.of(recipe, 0)), _ -> false).stream()
                .filter(column -> column.step().equals(X))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateTestOfTheValueHasItRebuiltAndSeesItsTrueRecipe(boolean asFilter) {
        for (int month = 0; month < 10; month++) {
            smoothTurn();
        }
        RowExpr test = carried.recalled().zip(BinaryOp.GREATER, RowExpr.constant(0.5));
        Cohort cohort = asFilter ? new Cohort(GuardedSite.LOANS, List.of(test)) : EVERYONE;
        RowExpr terms = asFilter ? X : test;

        assertThat(sum(cohort, terms)).isEmpty();
        sum(EVERYONE, carried.kept());

        assertThat(RowExpr.inputsFirst(sum(cohort, terms).orElseThrow().roots()))
                .contains(test)
                .noneMatch(step -> step.op() instanceof RowOp.Recall);
    }

    @Test
    void inACopyOneFragmentsTestHidesNoOthersRecipe() {
        smoothTurn();
        RowExpr test = carried.recalled().zip(BinaryOp.GREATER, RowExpr.ONE);
        List<Fragment> both =
                List.of(new Fragment.Sums(EVERYONE, carried.recalled()), new Fragment.Sums(EVERYONE, test));

        assertThat(recipes.copy().spelledOut(new Work(both, Set.of())).getFirst())
                .isPresent();
    }

    @Test
    void recipesThatDoNotFitAreForgotten() {
        int turns = 0;
        while (turns < 100
                && turn(score -> score.zip(BinaryOp.GREATER, RowExpr.ONE)).isPresent()) {
            turns++;
        }

        assertThat(turns * 320_000L).isBetween(11L << 20, 13L << 20);
        assertThat(memory.budget().peak()).isLessThanOrEqualTo(12 << 20);
        assertThat(memory.budget().used()).isZero();
    }
}
