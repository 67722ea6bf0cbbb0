package org.larkspur.coordinator.jobs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.language.value.MemoryAccount;

/**
 * The heap that jobs share for their matrices and their sites' answers. A job that needs more than is left waits. Since
 * it waits while it holds some, one job at a time may overdraw: that one never waits, and frees its memory in the end.
 * The overdraft goes round the analysts, and to each one's job that has waited longest, so none starves.
 *
 * <p>A job may hold its memory for hours, and cannot be made to give it up. So an analyst's jobs together take no more than
 * they leave free, and one who has a single job that takes more gets no overdraft for another.
 */
final class JobMemory {
    /** A job that holds more than so small a part of the whole leaves a third to those that hold less. */
    private static final int SMALL_JOBS_THAT_FIT = 64;

    /** So many of an analyst's small jobs go ahead even when the analyst's share is used up. */
    private static final int SMALL_JOBS_BEYOND_A_SHARE = 4;

    /** So many small jobs go beyond the limit while jobs that wait for a missing site hold as much. */
    private static final int SMALL_JOBS_BEYOND_THE_LIMIT = 8;

    /** What one analyst's jobs hold, an overdraft included. */
    private static final class Share {
        long held;
        long heldBySmallJobs;
        int hugeJobs;
        long lastOverdraft;
    }

    private final Map<AnalystId, Share> shares = new HashMap<>();
    private final long limit;
    private final long mostForOneJob;
    private final SequencedSet<Account> waiting = new LinkedHashSet<>();
    private Map<Account, Availability> availability = Map.of();
    private long used;
    private long overdrafts;
    private Account overdrawn;
    /** The job from which the present overdraft was taken. It may stay beyond its analyst's share meanwhile. */
    private Account gaveWay;

    JobMemory(long limitBytes) {
        this(limitBytes, Runtime.getRuntime().maxMemory() / 8 * 5);
    }

    /** @param mostForOneJob no waiting could make room for more, and an overdraft beyond it would fill the heap */
    JobMemory(long limitBytes, long mostForOneJob) {
        this.limit = limitBytes;
        this.mostForOneJob = mostForOneJob;
    }

    /** What one job holds. */
    final class Account implements MemoryAccount, AutoCloseable {
        private final Map<Object, Long> parts = new IdentityHashMap<>();
        private final Share share;
        private long held;
        private Runnable giveUp = () -> {};

        private Account(Share share) {
            this.share = share;
        }

        @Override
        public void hold(Object part, long cells) throws InterruptedException {
            long more = cells * Double.BYTES - parts.getOrDefault(part, 0L);
            if (more > 0 && held + more > mostForOneJob) {
                throw new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the job needs more than the %d MiB that the coordinator's heap has for one job"
                                .formatted(mostForOneJob >> 20),
                        "Use smaller matrices, or fewer at a time, or ask the operator for a larger heap.");
            }
            if (more != 0) {
                change(this, more);
                parts.put(part, cells * Double.BYTES);
            }
        }

        @Override
        public void beforeWaiting(Runnable action) {
            giveUp = action;
        }

        boolean isWaiting() {
            synchronized (JobMemory.this) {
                return waiting.contains(this);
            }
        }

        /** Gives back all that the job holds, and lets go of the parts themselves. */
        void clear() {
            parts.clear();
            giveUp = () -> {};
            synchronized (JobMemory.this) {
                add(this, -held);
            }
        }

        @Override
        public void close() {
            clear();
        }
    }

    synchronized Account open(AnalystId analyst) {
        return new Account(shares.computeIfAbsent(analyst, _ -> new Share()));
    }

    /** Whether a job waits, or would have to but for what is allowed during an outage. */
    synchronized boolean isShort() {
        return !waiting.isEmpty() || used > roomForLargeJobs() / 2;
    }

    /** Replaces what was known of the jobs' sites. */
    synchronized void note(Map<Account, Availability> surveyed) {
        availability = surveyed;
        if (!surveyed.isEmpty()) {
            notifyAll();
        }
    }

    private synchronized void change(Account account, long more) throws InterruptedException {
        try {
            while (more > 0
                    && account != overdrawn
                    && !fits(account, account.held + more)
                    && !fitsBesideDelayedJobs(account, more)) {
                waiting.add(account);
                if (overdrawn == null) {
                    grantOverdraft();
                } else if (mayTakeOver(account)) {
                    gaveWay = overdrawn;
                    overdraw(account);
                }
                if (overdrawn != account) {
                    account.giveUp.run();
                    wait();
                }
            }
        } finally {
            if (waiting.remove(account) && account == overdrawn) {
                // Only now can the others tell whether they may take over.
                notifyAll();
            }
        }
        add(account, more);
    }

    /** At most one job is huge, and it may always overdraw, so some job can always go on. */
    private void grantOverdraft() {
        waiting.stream()
                .filter(this::mayOverdraw)
                .min(Comparator.comparingLong(next -> next.share.lastOverdraft))
                .ifPresent(this::overdraw);
    }

    private boolean mayOverdraw(Account account) {
        return account.share.hugeJobs == 0 || isHuge(account.held);
    }

    /**
     * A job that is beyond only its analyst's share takes none of the heap's room for an overdraft. That room then goes to
     * an analyst who holds less. What the job needs is not known until it has woken and taken it.
     */
    private boolean mayTakeOver(Account account) {
        return !waiting.contains(overdrawn)
                && used <= roomForLargeJobs()
                && account.share.held < overdrawn.share.held
                && mayOverdraw(account);
    }

    private void overdraw(Account account) {
        overdrawn = account;
        account.share.lastOverdraft = ++overdrafts;
        notifyAll();
    }

    /** The overdraft is not held against the others: the heap has room for one job beside the limit. */
    private boolean fits(Account account, long holding) {
        Account excused = overdrawn == account ? null : overdrawn;
        long more = holding - account.held;
        long all = used + more - (excused == null ? 0 : excused.held);
        Share share = account.share;
        if (all > (isSmall(holding) ? limit : roomForLargeJobs())) {
            return false;
        }
        long own = share.held + more - (excused == null || excused.share != share ? 0 : excused.held);
        boolean onlyJob = share.held == account.held;
        return onlyJob
                || account == gaveWay
                || own <= roomForLargeJobs() - all
                || (isSmall(holding)
                        && share.heldBySmallJobs + more <= limit / SMALL_JOBS_THAT_FIT * SMALL_JOBS_BEYOND_A_SHARE);
    }

    /** Jobs that wait for a missing site free nothing until the outage ends, which a small job should not have to await. */
    private boolean fitsBesideDelayedJobs(Account account, long more) {
        if (availability.get(account) != Availability.AVAILABLE || !isSmall(account.held + more)) {
            return false;
        }
        long delayed = 0;
        long ownSmallJobs = account.share.heldBySmallJobs + more;
        for (Map.Entry<Account, Availability> job : availability.entrySet()) {
            Account other = job.getKey();
            if (job.getValue() == Availability.DELAYED) {
                delayed += other == overdrawn ? 0 : other.held;
                ownSmallJobs -= other.share == account.share && isSmall(other.held) ? other.held : 0;
            }
        }
        long smallJob = limit / SMALL_JOBS_THAT_FIT;
        long all = used + more - (overdrawn == null ? 0 : overdrawn.held);
        return all <= limit + Math.min(delayed, smallJob * SMALL_JOBS_BEYOND_THE_LIMIT)
                && ownSmallJobs <= smallJob * SMALL_JOBS_BEYOND_A_SHARE;
    }

    private long roomForLargeJobs() {
        return limit / 3 * 2;
    }

    private boolean isSmall(long holding) {
        return holding <= limit / SMALL_JOBS_THAT_FIT;
    }

    private boolean isHuge(long holding) {
        return holding > roomForLargeJobs() / 2;
    }

    private void add(Account account, long more) {
        count(account, -1);
        account.held += more;
        count(account, 1);
        boolean settled = account == overdrawn && (account.held == 0 || fits(account, account.held));
        if (settled) {
            overdrawn = null;
            gaveWay = null;
        }
        if (settled || more < 0) {
            notifyAll();
        }
    }

    private void count(Account account, int sign) {
        used += sign * account.held;
        account.share.held += sign * account.held;
        account.share.heldBySmallJobs += isSmall(account.held) ? sign * account.held : 0;
        account.share.hugeJobs += isHuge(account.held) ? sign : 0;
    }
}
