package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.filter.Exemptions;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.store.Table;

/** Chooses how a fragment's cells are summed, and adds the sums of unshifted columns that the gate wants to see. */
final class SummationPlanner {
    /** Up to so many cells, exact evidence costs less than a panel does. */
    private static final int MOST_EXACT_CELLS = 16;

    private final Request request;
    private final CohortName cohort;
    private final ScanStatistics statistics;
    private final Map<RowExpr, ColumnView> views;
    private final Splitter splitter;
    private final Map<SurveyedColumns, SideSurvey> surveys = new HashMap<>();

    /** @param views the views among the fragments' nodes */
    SummationPlanner(Request request, CohortName cohort, ScanStatistics statistics, Map<RowExpr, ColumnView> views) {
        this.request = request;
        this.cohort = cohort;
        this.statistics = statistics;
        this.views = views;
        this.splitter = new Splitter(request, views);
    }

    List<Summation> plan(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Sums sums -> cross(sums.input(), RowExpr.ONE);
            case Fragment.Cross cross -> cross(cross.left(), cross.right());
            case Fragment.Extremes extremes -> List.of(new ExtremeSearch(extremes));
            case Fragment.LogisticPath path -> List.of(path(path));
            case Fragment.Moments _,
                    Fragment.KeptGramProduct _,
                    Fragment.Curvature _,
                    Fragment.LogitFit _,
                    Fragment.Groups _ -> throw new IllegalArgumentException("not a plain aggregate");
        };
    }

    private Summation path(Fragment.LogisticPath path) {
        return PathSum.of(
                request.rules(),
                PathRows.of(path, splitter.split(path.design())),
                cells -> statistics.slowPaths().countTerms(cells, cohort.rows()));
    }

    /** Sums are 1 x k, which lies in memory as the k x 1 that is planned here. */
    private List<Summation> cross(RowExpr left, RowExpr right) {
        boolean leftIsWide = left.cols() > right.cols()
                || (left.cols() == right.cols() && !views.containsKey(right))
                || right.equals(RowExpr.ONE);
        RowExpr wideExpr = leftIsWide ? left : right;
        RowExpr narrowExpr = leftIsWide ? right : left;
        Function<int[], CellLayout> layoutOf = at ->
                leftIsWide ? new CellLayout(at, right.cols(), 1, true) : new CellLayout(at, 1, right.cols(), true);
        Operand narrow = withItsOwnTerms(narrowExpr, Operand.of(narrowExpr, views.get(narrowExpr), request));
        SplitOperand split = splitter.split(wideExpr);
        List<Summation> sums = new ArrayList<>();
        for (SplitOperand.Folded part : split.folded()) {
            withRawNarrow(
                    narrow,
                    layoutOf.apply(part.at()),
                    (side, layout) -> sums.addAll(stacked(new WideSide.Folded(part.view()), side, layout)));
        }
        for (SplitOperand.Piece piece : split.rest()) {
            withRaw(
                    withItsOwnTerms(
                            piece.at().length == wideExpr.cols() ? wideExpr : wideExpr.select(piece.at()),
                            piece.operand()),
                    layoutOf.apply(piece.at()),
                    (wide, outer) ->
                            withRawNarrow(narrow, outer, (side, layout) -> sums.addAll(unfolded(wide, side, layout))));
        }
        return sums;
    }

    /** A sum of {@code x / 49} that is scaled afterwards may miss a whole number. Few columns can afford the script's own terms. */
    private Operand withItsOwnTerms(RowExpr expr, Operand operand) {
        return operand instanceof Operand.Gathered(Table _, ColumnView view)
                        && view.cols() <= MOST_EXACT_CELLS
                        && !Exemptions.isSignedLabel(view, request)
                        && IntStream.range(0, view.cols())
                                .anyMatch(col -> view.columns()[col] != ColumnView.CONSTANT
                                        && !LiteralViews.isPowerOfTwo(view.scales()[col]))
                ? new Operand.Computed(expr, operand.raw())
                : operand;
    }

    private void withRawNarrow(Operand narrow, CellLayout layout, BiConsumer<Operand, CellLayout> action) {
        if (narrow instanceof Operand.Gathered(Table _, ColumnView view) && Exemptions.isSignedLabel(view, request)) {
            action.accept(narrow, layout);
        } else {
            withRaw(narrow, layout, action);
        }
    }

    private static void withRaw(Operand operand, CellLayout layout, BiConsumer<Operand, CellLayout> action) {
        action.accept(operand, layout);
        operand.raw().ifPresent(raw -> action.accept(raw, layout.implied()));
    }

    private List<Summation> unfolded(Operand wide, Operand narrow, CellLayout layout) {
        int cells = wide.cols() * narrow.cols();
        return cells <= MOST_EXACT_CELLS
                ? List.of(new ExactSum(request.rules(), wide, narrow, layout, Splitter.range(0, cells)))
                : stacked(new WideSide.Copied(wide), narrow, layout);
    }

    private List<Summation> stacked(WideSide wide, Operand narrow, CellLayout layout) {
        SideSurvey survey = wide instanceof WideSide.Folded(FoldedView view)
                ? surveys.computeIfAbsent(
                        SurveyedColumns.of(view),
                        surveyed -> new SideSurvey(request.rules(), wide.panelCols(), statistics, nameOf(surveyed)))
                : new SideSurvey(request.rules(), wide.panelCols(), statistics, Optional.empty());
        return new StackedSum(request, cohort, statistics, wide, survey, narrow, layout).withWatch();
    }

    private Optional<ScanStatistics.Side> nameOf(SurveyedColumns surveyed) {
        PanelSource source = surveyed.source();
        Optional<Lineage> columns = switch (source) {
            case PanelSource.Stored(Table table) ->
                Optional.of(
                        RowExpr.source(table.holding().dataset(), table.cols()).lineage());
            case PreparedTable table ->
                Optional.of(table).filter(PreparedTable::isRepeatable).map(PreparedTable::lineage);
        };
        return columns.map(lineage -> new ScanStatistics.Side(
                cohort, lineage, source instanceof PanelSource.Stored, surveyed.columns(), request.rules()));
    }
}
