package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Deoptimization;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * The smallest sites, which stand in for all in a twin's aggregates. They would otherwise wait for the largest, and the
 * gate judges a twin's fragment like any other, which it could not if the sample were of rows.
 *
 * <p>Lenders differ, so the sample is used only in a {@link Descent}, and has to earn its trust anew in each iteration:
 * from the last one to this, the script's own aggregate must have moved about as far at these sites as it did at all of
 * them. See {@link Trail}.
 */
final class SampleSites {
    private static final double SHARE_OF_ROWS = 1.0 / 16;
    private static final double LARGEST_USEFUL_SHARE = 1.0 / 3;
    private static final int MOST_TRAILS = 256;
    private static final long MOST_CELLS_HELD = 2 << 20;

    /** @param scale all rows over the sample's rows */
    record Sample(List<SiteId> sites, double scale) {}

    private final Catalog catalog;
    private final boolean allowed;
    private final Map<DatasetName, Optional<Sample>> samples = new HashMap<>();
    private final Map<Series, Trail> trails = new HashMap<>();
    private final Descent descent;
    private List<Series> series = List.of();
    private List<Question> questions = List.of();
    private boolean used;

    SampleSites(Function<Rounding, PlannedRun> start, Catalog catalog, boolean allowed) {
        this.catalog = catalog;
        this.allowed = allowed;
        this.descent = new Descent(start, catalog);
    }

    /**
     * Starts a round trip with the script's own questions.
     *
     * @throws Deoptimization.Needed if twins have been leaning on a sample in a loop that turns out to be no descent
     */
    void expect(RoundTrip trip, List<Question> own) {
        if (allowed) {
            questions = own;
            series = Series.of(own);
            descent.expect(trip, own);
        }
        if (used && descent.isDisproved()) {
            throw Deoptimization.FULL_TWIN.needed();
        }
    }

    /** The sample for a twin of one of those questions, if it has earned that and the twin is near enough. */
    Optional<Sample> standingIn(int index, BooleanSupplier near) {
        Trail trail = mayStandIn(index) ? trails.get(series.get(index)) : null;
        if (trail == null || !trail.isTrusted() || !near.getAsBoolean()) {
            return Optional.empty();
        }
        used = true;
        return sampleFor(questions.get(index));
    }

    /** @throws Deoptimization.Needed if twins have been leaning on a sample that hid something from them */
    void observe(RoundTrip trip, Combine combine, List<Reply> replies) {
        if (!allowed) {
            return;
        }
        descent.answer(trip, combine, replies);
        if (trails.size() > MOST_TRAILS
                || trails.values().stream().mapToLong(Trail::cellsHeld).sum() > MOST_CELLS_HELD) {
            trails.clear();
        }
        for (int i = 0; i < questions.size(); i++) {
            Question question = questions.get(i);
            Partials all = trip.answersTo(question);
            Optional<Sample> sample = mayStandIn(i) && all.refusal().isEmpty() ? sampleFor(question) : Optional.empty();
            if (sample.isPresent()) {
                List<Matrix> parts = all.cells();
                Trail trail = trails.computeIfAbsent(series.get(i), next -> new Trail(next.cells()));
                trail.add(
                        plainSum(parts, 1),
                        plainSum(trip.answersTo(question, sample.get().sites).cells(), sample.get().scale),
                        parts.stream()
                                .mapToDouble(part -> Nearness.norm(part.values()))
                                .sum());
                if (used && trail.misled()) {
                    throw Deoptimization.FULL_TWIN.needed();
                }
            }
        }
    }

    private boolean mayStandIn(int index) {
        return index < series.size()
                && descent.covers(index, questions.get(index).fragment());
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
            case Fragment.Sums _, Fragment.Cross _ ->
                samples.computeIfAbsent(question.fragment().cohort().base(), base -> smallest(catalog.map(base)));
            case Fragment.Extremes _, Fragment.Moments _, Fragment.KeptGramProduct _ -> Optional.empty();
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
