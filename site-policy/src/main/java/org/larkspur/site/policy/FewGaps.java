package org.larkspur.site.policy;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.groups.ColumnGroups.Gaps;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Snapshot;

/**
 * Keeps two of the library's sums from differing by just the few rows that lack a number. Those rows take one fill, and lie in the top
 * bin. So a sum is refused if it fills them otherwise, as last month's model does, or puts them in another bin, or has a clip that is
 * constant within each bin and yet tells their fill from the top.
 */
final class FewGaps {
    /** The accuracy check's other roundings move a fill by far less. */
    private static final double SAME_FILL = 1e-9;

    private final CheckedRows site;
    private final Snapshot snapshot;
    private final Fills fills;

    FewGaps(CheckedRows site, Fills fills) {
        this.site = site;
        this.snapshot = site.snapshot();
        this.fills = fills;
    }

    /** The schema's, or else the one that was certified. */
    double fillOf(RowExpr variable, CertifiedGroups certified) {
        return StoredColumn.of(variable)
                .map(column -> fills.of(snapshot.version(), column.dataset())
                        .get(column.declarationIn(snapshot).name()))
                .orElse(certified.fill());
    }

    /** Whether the value has no gaps, or this is their one fill. */
    boolean isFixed(RowExpr value, double fill, Division division) {
        Optional<StoredColumn> stored = StoredColumn.of(value);
        Optional<Codes> codes = stored.flatMap(column -> Codes.of(column.declarationIn(snapshot)));
        return stored.filter(column -> column.gapsIn(snapshot) == 0).isPresent()
                || site.certificates()
                        .of(site.subjectOf(value, codes, division, CountedClasses.NONE))
                        .filter(groups -> Math.abs(fill - fillOf(value, groups)) <= SAME_FILL * Math.abs(fill))
                        .isPresent();
    }

    /** A top bin of one value would give any sum as if the gaps had that value. A fit differs from that by the gaps alone. */
    static boolean showsGapsAtTop(List<CertifiedGroup> bins, double fill) {
        return bins.size() > 1 && !Double.isNaN(modeOf(bins.getLast())) && modeOf(bins.getLast()) != fill;
    }

    /** The columns whose gaps this sum could give away. It means nothing while some {@link Certificates} are missing. */
    List<StoredColumn> exposedBy(Fragment sum, List<RecipeColumn> roots, Division division, Splits splits) {
        Predicate<RecipeColumn> isOpaque = step -> step.step().op().isLogical() || splits.isListed(step);
        // By itself a filled column gives only its own total.
        List<RecipeColumn> mixed = sum.operands().size() == 1
                ? roots.stream().filter(root -> root.storedBeneath().size() > 1).toList()
                : readsSeveralColumns(roots) ? roots : List.of();
        Stream<StoredColumn> misplaced = RecipeColumn.beneath(mixed, isOpaque).stream()
                .filter(isOpaque.negate())
                .flatMap(step ->
                        Stream.concat(filledOtherwise(step, division), binnedOtherwise(step, division, splits)));
        Stream<StoredColumn> clipped = RecipeColumn.beneath(roots, isOpaque).stream()
                .filter(step -> Splits.isClip(step) && !isOpaque.test(step))
                .flatMap(clip -> shownByClip(clip, division));
        return Stream.concat(misplaced, clipped).distinct().toList();
    }

    private static boolean readsSeveralColumns(List<RecipeColumn> roots) {
        return RecipeColumn.beneath(roots, _ -> false).stream()
                        .filter(step -> step.stored().isPresent())
                        .count()
                > 1;
    }

    private Stream<StoredColumn> filledOtherwise(RecipeColumn step, Division division) {
        return filledIn(step).stream()
                .filter(column -> ifFew(column, division)
                        .map(groups -> fillOf(column.recipe(), groups))
                        .filter(fill ->
                                !(Math.abs(numberOf(step.inputs().get(1)) - fill) <= SAME_FILL * Math.abs(fill)))
                        .isPresent());
    }

    /** A model's score is a product of its bins and their points. The pools of levels are judged with the other splits. */
    private Stream<StoredColumn> binnedOtherwise(RecipeColumn score, Division division, Splits splits) {
        return (score.step().op() instanceof RowOp.Product ? score.inputs() : List.<RecipeColumn>of())
                .stream()
                        .filter(bin -> bin.step().op().isLogical()
                                && bin.storedBeneath().size() == 1)
                        .flatMap(bin -> bin.storedBeneath().stream()
                                .filter(column ->
                                        Codes.of(column.declarationIn(snapshot)).isEmpty()
                                                && ifFew(column, division).isPresent()
                                                && RecipeColumn.beneath(List.of(bin), _ -> false).stream()
                                                        .noneMatch(splits::isListed)
                                                && partsGapsFromTop(bin.recipe(), column)));
    }

    /** Another lender's values may go higher, and have further bins. */
    private boolean partsGapsFromTop(RowExpr test, StoredColumn column) {
        double top = column.tableIn(snapshot).statistics(column.index()).max();
        return passes(test, Double.NaN) != passes(test, top);
    }

    private static boolean passes(RowExpr test, double value) {
        return PlainEvaluator.values(
                                List.of(test),
                                step -> step.op() instanceof RowOp.Source,
                                step -> Matrix.filled(1, step.cols(), value),
                                1)
                        .get(test)
                        .get(0, 0)
                != 0;
    }

    /** {@code min(x, 64) - min(x, 63)} marks the rows over 63 without the gaps, and the bins mark them with the gaps. */
    private Stream<StoredColumn> shownByClip(RecipeColumn clip, Division division) {
        double limit = numberOf(clip.inputs().getLast());
        RecipeColumn value = clip;
        while (Splits.isClip(value)) {
            value = value.inputs().getFirst();
        }
        return filledIn(value).stream()
                .filter(column -> Double.isFinite(limit)
                        && ifFew(column, division)
                                .filter(groups -> showsGaps(limit, groups.groups(), fillOf(column.recipe(), groups)))
                                .isPresent());
    }

    private static boolean showsGaps(double limit, List<CertifiedGroup> bins, double fill) {
        List<CertifiedGroup> below = bins.stream()
                .filter(bin -> bin.pieces().getFirst().floor() < limit)
                .toList();
        return !below.isEmpty()
                && ((limit > fill && !Double.isNaN(modeOf(below.getLast())))
                        || (below.size() + 1 == bins.size() && showsGapsAtTop(bins, fill)));
    }

    private Optional<CertifiedGroups> ifFew(StoredColumn column, Division division) {
        return Optional.of(column)
                .filter(_ -> column.gapsIn(snapshot) > 0)
                .flatMap(_ -> site.certificates()
                        .of(site.subjectOf(
                                column.recipe(),
                                Codes.of(column.declarationIn(snapshot)),
                                division,
                                CountedClasses.NONE)))
                .filter(groups -> groups.gaps() == Gaps.FEW);
    }

    /** The stored column whose gaps this step fills with a number. */
    private static Optional<StoredColumn> filledIn(RecipeColumn step) {
        List<RecipeColumn> inputs = step.step().op() instanceof RowOp.Choose ? step.inputs() : List.of();
        return !inputs.isEmpty() && inputs.getFirst().testsGaps() && !Double.isNaN(numberOf(inputs.get(1)))
                ? inputs.getLast().stored()
                : Optional.empty();
    }

    private static double numberOf(RecipeColumn step) {
        return step.step().op() instanceof RowOp.Constant(Matrix row) ? row.get(0, step.index()) : Double.NaN;
    }

    private static double modeOf(CertifiedGroup bin) {
        return bin.pieces().getFirst().mode();
    }
}
