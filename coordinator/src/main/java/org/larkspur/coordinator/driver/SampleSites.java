package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.Question;
import org.larkspur.planner.cost.CallSite;

/**
 * The smallest sites, which stand in for all in a twin's aggregates. They would otherwise wait for the largest, and the
 * gate judges a twin's fragment like any other, which it could not if the sample were of rows.
 *
 * <p>Lenders differ, so the sample has to earn its trust anew in each iteration: from the last one to this, the
 * script's own aggregate must have moved about as far at these sites as it did at all of them.
 */
final class SampleSites {
    private static final double SHARE_OF_ROWS = 1.0 / 16;
    private static final double LARGEST_USEFUL_SHARE = 1.0 / 3;
    /** A sample that answers too weakly could hide a drift. One that answers too strongly only raises suspicion. */
    private static final double WEAKEST_RESPONSE = 0.6;

    private static final int CALL_SITES_WATCHED = 256;

    /** @param scale all rows over the sample's rows */
    record Sample(List<SiteId> sites, double scale) {}

    private record Seen(double[] overall, double[] sampled, boolean trusted) {}

    private final Catalog catalog;
    private final Map<DatasetName, Optional<Sample>> samples = new HashMap<>();
    private final Map<CallSite, Seen> seen = new HashMap<>();

    SampleSites(Catalog catalog) {
        this.catalog = catalog;
    }

    Optional<Sample> trustedFor(Question question) {
        Seen last = seen.get(question.origin());
        return last != null && last.trusted ? sampleFor(question) : Optional.empty();
    }

    void observe(List<Question> questions, RoundTrip trip) {
        if (seen.size() > CALL_SITES_WATCHED) {
            seen.clear();
        }
        for (Question question : questions) {
            Partials all = trip.answersTo(question);
            sampleFor(question).filter(_ -> all.refusal().isEmpty()).ifPresent(sample -> {
                double[] overall = plainSum(all.cells());
                double[] sampled =
                        plainSum(trip.answersTo(question, sample.sites).cells());
                seen.compute(
                        question.origin(),
                        (_, last) -> new Seen(
                                overall, sampled, last != null && responds(last, overall, sampled, sample.scale)));
            });
        }
    }

    private static boolean responds(Seen last, double[] overall, double[] sampled, double scale) {
        return last.overall.length == overall.length
                && scale * Nearness.distance(last.sampled, sampled)
                        >= WEAKEST_RESPONSE * Nearness.distance(last.overall, overall);
    }

    private static double[] plainSum(List<Matrix> parts) {
        double[] sum = new double[parts.getFirst().values().length];
        for (Matrix part : parts) {
            double[] cells = part.values();
            for (int i = 0; i < sum.length; i++) {
                sum[i] += cells[i];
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
