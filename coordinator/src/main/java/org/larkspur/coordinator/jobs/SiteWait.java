package org.larkspur.coordinator.jobs;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Absence;

/**
 * The wait of a job that was set aside, where another would have failed for want of a site. Such a job has no thread, place or memory, and
 * no attempt open at the sites. It goes on from the ledger, as under a new leader.
 */
final class SiteWait {
    /** If all its sites are heard, the fault lies between them or in a link that keeps breaking. Only a try shows that it is over. */
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(30);

    enum Next {
        WAIT,
        TRY_AGAIN,
        GIVE_UP
    }

    private final JobError failure;
    private final Set<SiteId> sites;
    private final Duration patience;
    private final long storedBytes;
    private final long beganAt;
    private long firstBeganAt;
    private long stuckSince;
    private volatile Optional<Absence> absence = Optional.empty();

    /** @param storedBytes of the job's replies, which tell whether it has got on between two waits */
    SiteWait(JobError failure, Set<SiteId> sites, Duration patience, long storedBytes, long nanos) {
        this.failure = failure;
        this.sites = Set.copyOf(sites);
        this.patience = patience;
        this.storedBytes = storedBytes;
        this.beganAt = nanos;
        this.firstBeganAt = nanos;
        this.stuckSince = nanos - Absence.USUAL_PATIENCE.toNanos();
    }

    /** A try that has brought nothing does not begin the wait anew. */
    SiteWait after(Optional<SiteWait> last) {
        last.ifPresent(earlier -> firstBeganAt = earlier.firstBeganAt);
        last.filter(earlier -> earlier.storedBytes == storedBytes)
                .ifPresent(earlier -> stuckSince = earlier.stuckSince);
        return this;
    }

    /** @param age of the job, which has its whole wait even if the site was gone before it came. It is by the wall clock, which may have been set back */
    Next next(List<Absence> absences, Duration age, long nanos) {
        boolean wasAbsent = absence.isPresent();
        absence = absences.stream()
                .filter(each -> sites.contains(each.site()))
                .max(Comparator.comparing(Absence::silence));
        if (wasAbsent && absence.isEmpty()) {
            return Next.TRY_AGAIN;
        }
        Duration limit = patience.plus(Absence.ALLOWANCE);
        boolean isOver = nanos - stuckSince > limit.toNanos()
                || absence.filter(known -> known.silence().compareTo(limit) > 0).isPresent();
        if (isOver && Math.max(age.toNanos(), nanos - firstBeganAt) > patience.toNanos()) {
            return Next.GIVE_UP;
        }
        return absence.isEmpty() && nanos - beganAt >= BETWEEN_TRIES.toNanos() ? Next.TRY_AGAIN : Next.WAIT;
    }

    /** In words for the analyst. */
    String reason() {
        return "%s; the job waits for up to %d s"
                .formatted(
                        absence.map(Absence::toString).orElse("its sites: " + failure.message()), patience.toSeconds());
    }

    JobError failure() {
        return failure.adding(", and the job has waited its %d seconds".formatted(patience.toSeconds()));
    }
}
