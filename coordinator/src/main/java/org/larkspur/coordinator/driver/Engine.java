package org.larkspur.coordinator.driver;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.planner.Explanation;

/** What the job queue and the API need of the planner and the driver. Failures are {@link LarkspurException}s. */
public interface Engine {
    /** Compiles and rehearses the script against the newest catalog. No row is read and no site is asked. */
    Explanation explain(Submission submission, RunOptions options);

    /**
     * Runs one attempt on the calling thread, which may be interrupted to abandon it.
     *
     * @param recovery has what earlier leaders stored of the attempt, and is told all that the next one will need.
     *     The attempt stays open at the sites until the caller closes it
     */
    JobResult run(AttemptId attempt, Submission submission, RunOptions options, RecoveryLog recovery)
            throws InterruptedException;

    /** The datasets at whose sites an attempt would pin a version. */
    Set<DatasetName> datasets(Submission submission);

    /** If not, all datasets are available. */
    boolean hasOutage();

    List<Absence> absences();

    Availability availability(SiteChoice choice, Set<DatasetName> datasets);

    /** Those of the chosen sites that may hold one of the datasets. */
    Set<SiteId> sitesOf(SiteChoice choice, Set<DatasetName> datasets);

    /** For each open attempt, the sites that owe it a reply. */
    Map<AttemptId, Set<SiteId>> sitesAwaited();

    /** @throws LarkspurException that names the site, if {@link #availability} is {@code UNREACHABLE} for a site's silence */
    void requireSites(SiteChoice choice, Set<DatasetName> datasets);
}
