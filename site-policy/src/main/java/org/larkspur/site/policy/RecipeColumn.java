package org.larkspur.site.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** One column of one step of a recipe. */
record RecipeColumn(RowExpr step, int index) {
    /** Of the step that computes it, beneath all that only select columns or put them side by side. */
    static RecipeColumn of(RowExpr recipe, int column) {
        RowExpr step = recipe;
        int index = recipe.cols() == 1 ? 0 : column;
        while (step.op() instanceof RowOp.Select || step.op() instanceof RowOp.Concat) {
            if (step.op() instanceof RowOp.Select(int[] picked)) {
                index = picked[index];
            }
            int input = 0;
            while (index >= step.input(input).cols()) {
                index -= step.input(input++).cols();
            }
            step = step.input(input);
        }
        return new RecipeColumn(step, index);
    }

    static Stream<RecipeColumn> allOf(RowExpr recipe) {
        return IntStream.range(0, recipe.cols()).mapToObj(index -> of(recipe, index));
    }

    Optional<StoredColumn> stored() {
        return step.op() instanceof RowOp.Source source
                ? Optional.of(new StoredColumn(source, index))
                : Optional.empty();
    }

    RowExpr recipe() {
        return step.column(index);
    }

    boolean is(BinaryOp function) {
        return step.op() instanceof RowOp.Binary(BinaryOp own) && own == function;
    }

    boolean testsGaps() {
        return step.op() instanceof RowOp.Unary(UnaryOp function) && function == UnaryOp.IS_NAN;
    }

    /** The steps of a test, down to the values that it compares. */
    Set<RecipeColumn> logic() {
        return beneath(List.of(this), column -> !column.step.op().isLogical());
    }

    Set<StoredColumn> storedBeneath() {
        if (step.op() instanceof RowOp.Source) {
            return Set.of(stored().orElseThrow());
        }
        return beneath(List.of(this), _ -> false).stream()
                .flatMap(column -> column.stored().stream())
                .collect(Collectors.toSet());
    }

    /** Those on which its finite values depend. What is multiplied by zero is not among them. */
    List<RecipeColumn> inputs() {
        return switch (step.op()) {
            case RowOp.Product(Matrix factor) -> columnsOfInput(column -> factor.get(column, index) != 0);
            case RowOp.Fold _ -> columnsOfInput(_ -> true);
            case RowOp.HeldBy _, RowOp.RandomFold _ -> List.of();
            default -> {
                List<RecipeColumn> all = new ArrayList<>(step.inputs().size());
                step.inputs().forEach(input -> all.add(of(input, index)));
                yield is(BinaryOp.MULTIPLY)
                                && (all.getFirst().isZero() || all.getLast().isZero())
                        ? List.of()
                        : all;
            }
        };
    }

    /** The roots and all that they depend on, but nothing beneath a column that {@code ends} the search. */
    static Set<RecipeColumn> beneath(Collection<RecipeColumn> roots, Predicate<RecipeColumn> ends) {
        Set<RecipeColumn> found = new LinkedHashSet<>(roots);
        Deque<RecipeColumn> open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            RecipeColumn next = open.pop();
            if (!ends.test(next)) {
                for (RecipeColumn input : next.inputs()) {
                    if (found.add(input)) {
                        open.push(input);
                    }
                }
            }
        }
        return found;
    }

    private List<RecipeColumn> columnsOfInput(IntPredicate counts) {
        return IntStream.range(0, step.input(0).cols())
                .filter(counts)
                .mapToObj(column -> of(step.input(0), column))
                .toList();
    }

    boolean isZero() {
        return step.op() instanceof RowOp.Constant(Matrix row) && row.get(0, index) == 0;
    }
}
