package org.larkspur.coordinator.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.coordinator.recovery.TimeSpent;

/**
 * What an attempt has to show: so far, while it runs, and for good once the ledger holds it.
 *
 * @param error null unless the job has failed
 * @param seconds null unless a leader has timed the attempt
 * @param datasets those that it pinned; empty if the stored report does not say
 * @param asOf the dates of the versions, where they have any
 * @param newerRowsAt the sites that had newer rows of those datasets
 */
public record AttemptReport(
        SortedMap<String, String> versions,
        Stats stats,
        List<Output> outputs,
        List<String> printed,
        JobError error,
        TimeSpent seconds,
        List<String> datasets,
        Map<String, String> asOf,
        List<String> newerRowsAt) {
    public AttemptReport {
        datasets = Objects.requireNonNullElse(datasets, List.of());
        asOf = Objects.requireNonNullElse(asOf, Map.of());
        newerRowsAt = Objects.requireNonNullElse(newerRowsAt, List.of());
    }

    static final AttemptReport BLANK = new AttemptReport(
            new TreeMap<>(),
            new Stats(0, 0, 0, 0, 0, 0),
            List.of(),
            List.of(),
            null,
            null,
            List.of(),
            Map.of(),
            List.of());

    private static final int MAX_PRINTED_CHARACTERS = 200_000;

    /** The last three are zero unless the job has completed with a loop that ran ahead. */
    public record Stats(
            long roundTrips,
            long bytesFromSites,
            long bytesToSites,
            int predictionPasses,
            int predictionEvaluations,
            int predictedIterations) {}

    /** @param firstCell its place among the cells of all the job's outputs */
    public record Output(String name, int rows, int cols, AxisNames names, double estimatedError, long firstCell) {
        public Output { // Reports that were stored before results had names lack them.
            names = Objects.requireNonNullElse(names, AxisNames.NONE);
        }
    }

    static AttemptReport of(RecoveryLog log) {
        Federation.Traffic traffic = log.traffic();
        Stats stats = new Stats(traffic.roundTrips(), traffic.bytesFromSites(), traffic.bytesToSites(), 0, 0, 0);
        return new AttemptReport(
                log.versions(),
                stats,
                List.of(),
                log.printed().lines(),
                null,
                null,
                log.datasets(),
                log.asOf(),
                log.newerRowsAt());
    }

    AttemptReport completed(JobResult result) {
        List<Output> described = new ArrayList<>();
        long cells = 0;
        for (JobResult.Output output : result.outputs()) {
            Matrix value = output.value();
            described.add(new Output(
                    output.name(), value.rows(), value.cols(), output.names(), output.estimatedError(), cells));
            cells += value.values().length;
        }
        JobResult.Prediction loop = result.prediction();
        Stats whole = new Stats(
                stats.roundTrips,
                stats.bytesFromSites,
                stats.bytesToSites,
                loop.passes(),
                loop.evaluations(),
                loop.iterations());
        return new AttemptReport(
                versions, whole, described, abridge(result.printed()), null, null, datasets, asOf, newerRowsAt);
    }

    AttemptReport failed(JobError failure) {
        return new AttemptReport(versions, stats, List.of(), printed, failure, null, datasets, asOf, newerRowsAt);
    }

    AttemptReport timed(TimeSpent spent) {
        return new AttemptReport(versions, stats, outputs, printed, error, spent, datasets, asOf, newerRowsAt);
    }

    private static List<String> abridge(List<String> lines) {
        List<String> kept = new ArrayList<>();
        long characters = 0;
        for (String line : lines) {
            characters += line.length() + 1;
            if (characters > MAX_PRINTED_CHARACTERS) {
                kept.add("[%d more lines were printed, and not kept]".formatted(lines.size() - kept.size()));
                break;
            }
            kept.add(line);
        }
        return kept;
    }
}
