package org.larkspur.coordinator.jobs;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;

/** The jobs that have failed for want of a site, and still have their replies. The sites keep their versions for as long. */
final class ResumableJobs {
    private final LeaderTerm leaderTerm;
    private final JobDocuments documents;
    private final Map<JobId, Map<String, String>> versions = new ConcurrentHashMap<>();

    ResumableJobs(Ledger ledger, LeaderTerm leaderTerm, JobDocuments documents) {
        this.leaderTerm = leaderTerm;
        this.documents = documents;
        ledger.resumable().forEach(job -> versions.put(job.id(), documents.storedVersions(job.id())));
    }

    /** Records any failure of a job. It keeps its replies if it lacked a site, and had pinned something. */
    void fail(JobId id, AttemptReport report) {
        if (!report.error().lackedASite() || report.versions().isEmpty()) {
            JobDocuments.fail(leaderTerm, id, report);
            return;
        }
        AttemptReport offering =
                report.failed(report.error().offeringToResume()).timed(report.seconds());
        leaderTerm.commit(
                new Command.FailResumably(id, System.currentTimeMillis()),
                Map.of(Document.REPORT, JobDocuments.encode(offering, "error")));
        versions.put(id, report.versions());
    }

    void drop(JobId id) {
        leaderTerm.commit(new Command.DropReplies(id), Map.of());
        versions.remove(id);
    }

    /** For a job whose replies another has taken over. */
    void forget(JobId id) {
        versions.remove(id);
    }

    /** Forgets those whose replies the ledger has dropped. */
    void expire() {
        versions.keySet().removeIf(id -> !documents.hasReplies(id));
    }

    /** For each job, by the name of each site. Takes no lock. */
    Collection<Map<String, String>> versions() {
        return versions.values();
    }
}
