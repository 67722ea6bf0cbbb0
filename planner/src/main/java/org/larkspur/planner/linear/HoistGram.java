package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.SkippedRows;

/**
 * Recognizes the aggregates that follow from tables of moments.
 *
 * <p>The result equals the script's up to rounding if the coefficients are in the safe range ({@link LinearForms}), the
 * table's cells are too ({@link GramTable}), and it is finite ({@link Bilinear}). Otherwise the aggregate is taken from
 * the rows. Digits that cancel between cells show in the accuracy check, which then has the script run as written.
 */
public final class HoistGram {
    private static final LinearForm ONES = LinearForm.constant(Matrix.scalar(1));

    /** Times a weight of the safe range, it keeps all its digits. */
    private static final double SMALLEST_UNDER_A_WEIGHT = 0x1p-800;

    private final RowMemo<RowTraits> traits;
    private final SiteGroups groups;
    private final LinearForms forms;

    /** @param acrossSites whether its aggregates need masked products. Their atoms are best free of values that perturbed runs move */
    public HoistGram(RowMemo<RowTraits> traits, SiteGroups groups, boolean acrossSites) {
        this.traits = traits;
        this.groups = groups;
        this.forms = new LinearForms(traits, groups, !acrossSites);
    }

    public long cellsRemembered() {
        return forms.cellsRemembered();
    }

    public void forget() {
        forms.forget();
    }

    public Optional<Bilinear> apply(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Cross(Cohort cohort, RowExpr left, RowExpr right) ->
                forms.of(right)
                        .flatMap(r -> forms.of(left)
                                .map(l -> new Bilinear(
                                        cohort, l, r, Bilinear.Part.WHOLE, sameButForWeights(left, right))));
            case Fragment.Sums(Cohort cohort, RowExpr input) ->
                input.op().equals(new RowOp.Fold(RowFold.SUM))
                        ? sums(cohort, input.input(0), Bilinear.Part.TRACE)
                        : sums(cohort, input, Bilinear.Part.DIAGONAL);
            case Fragment.Extremes _,
                    Fragment.Moments _,
                    Fragment.KeptGramProduct _,
                    Fragment.LogisticPath _,
                    Fragment.LogitFit _,
                    Fragment.Groups _,
                    Fragment.Curvature _ -> Optional.empty();
        };
    }

    /**
     * A table's weight is multiplied out in another order than the script's. With three factors, a partial product may
     * underflow or overflow in only one order, and a huge factor would bring that difference to light.
     */
    public Set<Bound> premises(Bilinear bilinear) {
        return bilinear.needs().stream()
                .map(need -> roundedFactors(need.key().weight(), traits))
                .filter(factors -> factors.size() > 2)
                .flatMap(List::stream)
                .map(factor -> new Bound(factor, SkippedRows.SANE))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /**
     * Across sites, each side multiplies its own factors first. Two of the script's may vanish together, and here each meet a
     * huge one instead. A missing cell does not break these bounds, since the script may have removed its row.
     */
    public Set<Bound> premisesAcrossSites(Fragment written, Bilinear bilinear) {
        Stream<List<RowExpr>> ofWeights = bilinear.needs().stream()
                .map(need -> roundedFactors(need.key().weight(), traits))
                .filter(factors -> factors.size() > 1);
        Stream<List<RowExpr>> ofSum = Stream.of(written)
                .filter(Fragment.Sums.class::isInstance)
                .map(sums -> roundedFactors(sums.operands().getFirst(), traits).stream()
                        .filter(factor ->
                                factor.variesByRow() && !traits.of(factor).fitted())
                        .toList())
                .filter(factors -> factors.size() > 2);
        Set<Bound> premises = Stream.concat(ofWeights, ofSum)
                .flatMap(List::stream)
                .filter(this::canBeBounded)
                .map(factor -> notHuge(factor, SafeRange.LARGEST))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        // The script multiplies these two first. The sites instead multiply one of them with the left side.
        List<RowExpr> columns = columnsOfTwoSites(written);
        RowExpr left = written.operands().getFirst();
        if (!columns.isEmpty() && canBeBounded(left) && !traits.of(left).fitted()) {
            premises.add(notTiny(left, SMALLEST_UNDER_A_WEIGHT));
        }
        columns.stream()
                .filter(factor -> !traits.of(factor).logical())
                .forEach(factor -> Collections.addAll(
                        premises, notHuge(factor, SafeRange.LARGEST), notTiny(factor, SafeRange.SMALLEST)));
        if (written instanceof Fragment.Sums(Cohort _, RowExpr summed)) {
            List<RowExpr> factors = roundedFactors(summed, traits);
            if (factors.stream().anyMatch(Factors::isExtremeConstant)) {
                double largest = Factors.largestHarmless(factors).orElse(SafeRange.LARGEST);
                factors.stream()
                        .filter(this::canBeBounded)
                        .forEach(factor ->
                                Collections.addAll(premises, notHuge(factor, largest), notTiny(factor, 1 / largest)));
            }
        }
        return premises;
    }

    /** The two factors of a product's right side, if that is one site's fixed column times another's. Otherwise none. */
    public List<RowExpr> columnsOfTwoSites(Fragment fragment) {
        if (!(fragment instanceof Fragment.Cross(Cohort _, RowExpr left, RowExpr right))
                || Factors.isExtremeConstant(left)
                || right.cols() > 1
                || groups.together(right.datasets())
                || traits.of(right).fitted()) {
            return List.of();
        }
        List<RowExpr> factors = Factors.of(right);
        return factors.size() == 2 && factors.stream().allMatch(this::canBeBounded) ? factors : List.of();
    }

    /** If no factor of a table's terms is tiny, none of the terms has vanished, and its zeros are true. */
    public List<Bound> premisesOfZeros(Coverage need) {
        Fragment.Moments table = need.fragment();
        return Stream.concat(Stream.of(table.left(), table.right()), Factors.of(table.weight()).stream())
                .filter(factor -> canBeBounded(factor) && !traits.of(factor).logical())
                .distinct()
                .map(factor -> notTiny(factor, SafeRange.SMALLEST))
                .toList();
    }

    private boolean canBeBounded(RowExpr factor) {
        return factor.variesByRow() && groups.together(factor.datasets());
    }

    private static Bound notHuge(RowExpr factor, double largest) {
        return new Bound(factor.map(UnaryOp.ABS).zip(BinaryOp.GREATER, RowExpr.constant(largest)), 0);
    }

    /** The two comparisons differ only between zero and the limit. Both are false of a missing cell. */
    private static Bound notTiny(RowExpr factor, double smallest) {
        RowExpr size = factor.map(UnaryOp.ABS);
        return new Bound(
                size.zip(BinaryOp.GREATER, RowExpr.constant(0))
                        .zip(BinaryOp.SUBTRACT, size.zip(BinaryOp.GREATER_OR_EQUAL, RowExpr.constant(smallest))),
                0);
    }

    /** The factors of a weight that are not masks. */
    static List<RowExpr> roundedFactors(RowExpr weight, RowMemo<RowTraits> traits) {
        return Factors.of(weight).stream()
                .filter(factor -> !traits.of(factor).logical())
                .toList();
    }

    private static boolean sameButForWeights(RowExpr left, RowExpr right) {
        if (left.equals(right)) {
            return true;
        }
        return left.cols() > 1 && wideFactors(left).equals(wideFactors(right));
    }

    private static List<RowExpr> wideFactors(RowExpr expr) {
        return Factors.of(expr).stream().filter(factor -> factor.cols() > 1).toList();
    }

    /** A product with the model, or a residual that a loop has built up column by column. */
    private boolean changes(RowExpr factor) {
        return traits.of(factor).fitted()
                || forms.of(factor).filter(LinearForm::combinesColumns).isPresent();
    }

    /** A loop over a dataset's columns multiplies each with some other. All such sums are cells of one table. */
    private List<RowExpr> twoColumnsAmong(List<RowExpr> factors) {
        ToIntFunction<RowExpr> width =
                factor -> forms.of(factor).map(LinearForm::widthOfDataset).orElse(0);
        List<RowExpr> columns = factors.stream()
                .filter(factor -> width.applyAsInt(factor) > 0)
                .sorted(Comparator.comparingInt(width).reversed())
                .limit(2)
                .toList();
        return columns.size() == 2 && width.applyAsInt(columns.getFirst()) > 1 ? columns : List.of();
    }

    /** A factor that is one of the columns from which the side is made. As a weight it would need a table of its own. */
    private Optional<RowExpr> columnMetBy(RowExpr side, List<RowExpr> factors) {
        LinearForm form = forms.of(side).orElseThrow();
        return factors.stream()
                .filter(factor -> !factor.equals(side))
                .filter(factor -> forms.of(factor).filter(form::hasAtomsOf).isPresent())
                .findFirst();
    }

    /**
     * As a weight it would add up to nothing, and its table would not tell how large the side's terms are in a row. Across
     * sites only a table can tell that, so any column but a mask is taken to be centred already.
     */
    private Optional<RowExpr> centredColumnBeside(RowExpr side, List<RowExpr> factors) {
        boolean acrossSites = !groups.together(side.datasets());
        return factors.stream()
                .filter(factor -> !factor.equals(side)
                        && factor.variesByRow()
                        && !traits.of(factor).logical())
                .filter(factor -> forms.of(factor)
                        .filter(form -> acrossSites || form.isShiftedColumn())
                        .isPresent())
                .findFirst();
    }

    /** The column sums of {@code a * b} are the diagonal of {@code t(a) %*% b}. */
    private Optional<Bilinear> sums(Cohort cohort, RowExpr summed, Bilinear.Part part) {
        List<RowExpr> factors = new ArrayList<>(Factors.of(summed));
        List<RowExpr> sides = factors.stream()
                .filter(factor -> factor.cols() > 1 || changes(factor) || Collections.frequency(factors, factor) > 1)
                .filter(factor -> forms.of(factor).isPresent())
                .sorted(Comparator.comparingInt(RowExpr::cols)
                        .thenComparing(this::changes)
                        .reversed())
                .collect(Collectors.toCollection(ArrayList::new));
        if (sides.isEmpty()) {
            sides.addAll(twoColumnsAmong(factors));
        } else if (sides.size() == 1 && summed.cols() == 1) {
            columnMetBy(sides.getFirst(), factors)
                    .or(() -> centredColumnBeside(sides.getFirst(), factors))
                    .ifPresent(sides::add);
        }
        int cols = summed.cols();
        if (sides.size() < 2 || factors.stream().anyMatch(Factors::isExtremeConstant)) {
            return forms.of(summed).map(form -> new Bilinear(cohort, form, ONES.widenedTo(cols), part, false));
        }
        factors.remove(sides.get(0));
        factors.remove(sides.get(1));
        if (factors.stream().anyMatch(weight -> weight.cols() > 1)) {
            return Optional.empty();
        }
        LinearForm left = forms.of(sides.get(0)).orElseThrow().widenedTo(cols).weightedBy(factors);
        LinearForm right = forms.of(sides.get(1)).orElseThrow().widenedTo(cols);
        return Optional.of(new Bilinear(cohort, left, right, part, sides.get(0).equals(sides.get(1))));
    }
}
