package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Caution;
import org.larkspur.planner.Question;
import org.larkspur.planner.cost.CallSite;

/**
 * The smallest sites, which stand in for all in a twin's aggregates. They would otherwise wait for the largest, and the
 * gate judges a twin's fragment like any other, which it could not if the sample were of rows.
 *
 * <p>Lenders differ, so the sample has to earn its trust anew in each iteration: from the last one to this, the
 * script's own aggregate must have moved about as far at these sites as it did at all of them. See {@link Trail}.
 */
final class SampleSites {
    private static final double SHARE_OF_ROWS = 1.0 / 16;
    private static final double LARGEST_USEFUL_SHARE = 1.0 / 3;
    private static final int MOST_TRAILS = 256;
    private static final long MOST_CELLS_HELD = 2 << 20;

    /** @param scale all rows over the sample's rows */
    record Sample(List<SiteId> sites, double scale) {}

    /**
     * One aggregate of a loop. A function's call site may serve several.
     *
     * @param columns the datasets and the selections of their columns that it reads
     * @param turn its number among those of the same round trip that are alike in all the rest
     */
    private record Series(CallSite origin, int cells, Cohort cohort, Set<RowExpr> columns, int turn) {}

    private final Catalog catalog;
    private final boolean allowed;
    private final Map<DatasetName, Optional<Sample>> samples = new HashMap<>();
    private final Map<Series, Trail> trails = new HashMap<>();
    private final List<Series> series = new ArrayList<>();
    private List<Question> questions = List.of();
    private boolean used;

    SampleSites(Catalog catalog, boolean allowed) {
        this.catalog = catalog;
        this.allowed = allowed;
    }

    /** Starts a round trip with the script's own questions. */
    void expect(List<Question> own) {
        questions = own;
        series.clear();
        Map<Series, Integer> turns = new HashMap<>();
        for (Question question : own) {
            Fragment fragment = question.fragment();
            int cells = fragment.resultRows() * fragment.resultCols();
            Series any = new Series(question.origin(), cells, fragment.cohort(), columnsOf(fragment), 0);
            series.add(new Series(any.origin, cells, any.cohort, any.columns, turns.merge(any, 1, Integer::sum)));
        }
    }

    /** The sample for a twin of one of those questions, if it has earned that and the twin is near enough. */
    Optional<Sample> standingIn(int index, BooleanSupplier near) {
        Trail trail = trails.get(series.get(index));
        if (trail == null || !trail.isTrusted() || !near.getAsBoolean()) {
            return Optional.empty();
        }
        used = true;
        return sampleFor(questions.get(index));
    }

    /** @throws Caution.Needed if twins have been leaning on a sample that hid something from them */
    void observe(RoundTrip trip) {
        if (trails.size() > MOST_TRAILS
                || trails.values().stream().mapToLong(Trail::cellsHeld).sum() > MOST_CELLS_HELD) {
            trails.clear();
        }
        for (int i = 0; i < questions.size(); i++) {
            Question question = questions.get(i);
            Partials all = trip.answersTo(question);
            Optional<Sample> sample = allowed && all.refusal().isEmpty() ? sampleFor(question) : Optional.empty();
            if (sample.isPresent()) {
                List<Matrix> parts = all.cells();
                Trail trail = trails.computeIfAbsent(series.get(i), next -> new Trail(next.cells));
                trail.add(
                        plainSum(parts, 1),
                        plainSum(trip.answersTo(question, sample.get().sites).cells(), sample.get().scale),
                        parts.stream()
                                .mapToDouble(part -> Nearness.norm(part.values()))
                                .sum());
                if (used && trail.misled()) {
                    throw Caution.FULL_TWIN.needed();
                }
            }
        }
    }

    /** A recipe that is longer than the steps that are looked at is never sampled. */
    private static Set<RowExpr> columnsOf(Fragment fragment) {
        Set<RowExpr> columns = new HashSet<>();
        int[] steps = {0};
        RowExpr.inputsFirst(fragment.operands(), node -> {
            boolean read = node.op() instanceof RowOp.Source
                    || (node.op() instanceof RowOp.Select && node.input(0).op() instanceof RowOp.Source);
            if (read) {
                columns.add(node);
            }
            return read || steps[0]++ > Nearness.MOST_STEPS;
        });
        return columns;
    }

    private static double[] plainSum(List<Matrix> parts, double scale) {
        double[] sum = new double[parts.getFirst().values().length];
        for (Matrix part : parts) {
            double[] cells = part.values();
            for (int i = 0; i < sum.length; i++) {
                sum[i] += scale * cells[i];
            }
        }
        return sum;
    }

    private Optional<Sample> sampleFor(Question question) {
        return switch (question.fragment()) {
            case Fragment.Sums _, Fragment.Cross _, Fragment.KeptGramProduct _ ->
                samples.computeIfAbsent(question.fragment().cohort().base(), base -> smallest(catalog.map(base)));
            case Fragment.Extremes _, Fragment.Moments _ -> Optional.empty();
        };
    }

    private static Optional<Sample> smallest(FederationMap map) {
        List<SiteId> sites = new ArrayList<>();
        long rows = 0;
        for (Holding holding : map.holdings().stream()
                .sorted(Comparator.comparingLong(Holding::rows))
                .toList()) {
            if (rows > 0 && rows + holding.rows() > SHARE_OF_ROWS * map.rows()) {
                break;
            }
            sites.add(holding.site());
            rows += holding.rows();
        }
        return rows == 0 || rows > LARGEST_USEFUL_SHARE * map.rows()
                ? Optional.empty()
                : Optional.of(new Sample(sites, (double) map.rows() / rows));
    }
}
