package org.larkspur.coordinator.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.language.value.MemoryAccount;

/**
 * The heap that jobs share for their matrices and their sites' answers. No job waits while it holds any. One that needs more
 * than is free is suspended: it drops all that it has, and runs again from its start once that much is reserved for it.
 *
 * <p>A running job is suspended for a waiting one's sake if its priority is lower, if its analyst has more than a fair share,
 * or if it has had its turn. Each turn is four times as long as the job's last, so every job ends. Higher priorities
 * could still keep one waiting for ever, so every ten minutes the longest waiter has a turn ahead of them.
 */
final class JobMemory {
    static final Duration FIRST_TURN = Duration.ofSeconds(30);
    static final Duration BETWEEN_PROMOTIONS = Duration.ofMinutes(10);
    private static final int GROWTH_OF_A_TURN = 4;
    private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(500);
    /** A job that holds no more than this part of the whole is small. The last eighth is kept for such jobs. */
    private static final int SMALL_JOBS_THAT_FIT = 64;

    interface Work<T> {
        T run() throws InterruptedException;
    }

    interface Pause {
        void prepare() throws InterruptedException;
    }

    /** Unwinds the job's thread. It is no {@link LarkspurException}, so nothing takes it for the script's failure. */
    private static final class Suspended extends RuntimeException {
        Suspended() {
            super(null, null, false, false);
        }
    }

    /** What is counted for one analyst's jobs. */
    private static final class Share {
        long counted;
        /** The number of the last grant to one of its large jobs. */
        long lastServed;
    }

    private final Map<AnalystId, Share> shares = new HashMap<>();
    private final SequencedSet<Account> holders = new LinkedHashSet<>();
    private final SequencedSet<Account> waiting = new LinkedHashSet<>();
    private final SharedParts<Account> sharedParts =
            new SharedParts<>((job, bytes) -> count(job, job.held + bytes, job.reserved));
    private final long limit;
    private final long mostForOneJob;
    private final LongSupplier nanos;
    private long used;
    private long grants;
    private long lastReview;
    private long lastPromotion;
    /** Whether what comes free is being gathered for a waiting job. */
    private boolean gathering;

    JobMemory(long limitBytes) {
        this(limitBytes, Runtime.getRuntime().maxMemory() / 8 * 5, System::nanoTime);
    }

    /**
     * @param mostForOneJob may exceed the limit. A job counts for half of the limit at most, and two such jobs never fit
     *     together, so the heap needs room for one of them and the other half
     */
    JobMemory(long limitBytes, long mostForOneJob, LongSupplier nanos) {
        this.limit = limitBytes;
        this.mostForOneJob = mostForOneJob;
        this.nanos = nanos;
        lastPromotion = nanos.getAsLong();
    }

    /** What one job holds. */
    final class Account implements MemoryAccount, AutoCloseable {
        private final Map<Object, Long> parts = new IdentityHashMap<>();
        private final Semaphore admitted = new Semaphore(0);
        private final Share share;
        private final IntSupplier priorityNow;
        private Set<?> sharedKeys = Set.of();
        private int priority;
        private volatile long held;
        private long counted;
        private long reserved;
        /** What is to be reserved if it is suspended: at least the most that it has asked for. */
        private long needed;

        private long turn = FIRST_TURN.toNanos();
        /** When it began to hold, or to wait. */
        private long since;

        private volatile boolean suspended;

        /** Whether it ranks above every priority, until it has had a turn. */
        private boolean promoted;
        /** See {@link HeapSuspects}. Whatever it holds counts for half of the limit, so two suspects never run together. */
        private volatile boolean suspect;

        private Account(Share share, IntSupplier priorityNow) {
            this.share = share;
            this.priorityNow = priorityNow;
        }

        /**
         * Runs the work on this account, again after each suspension. What it holds at its end stays held.
         *
         * @param pause is run after each suspension, when the work holds nothing
         * @param whileWaiting is run now and then during a wait for room, and may throw to end it
         */
        <T> T run(Work<T> work, Pause pause, Runnable whileWaiting) throws InterruptedException {
            if (suspect) {
                awaitRoom(this, whileWaiting);
            }
            while (true) {
                try {
                    return ScopedValue.where(MemoryAccount.OF_JOB, this).call(work::run);
                } catch (Suspended _) {
                    close();
                    pause.prepare();
                    awaitRoom(this, whileWaiting);
                }
            }
        }

        @Override
        public void hold(Object part, long cells) {
            long more = cells * Double.BYTES - parts.getOrDefault(part, 0L);
            requireWithinBounds(more);
            if (cells > 0) {
                giveWayIfAsked();
            }
            if (more != 0 && !change(this, more)) {
                throw new Suspended();
            }
            if (more != 0) {
                parts.put(part, cells * Double.BYTES);
            }
        }

        @Override
        public void share(Map<?, Long> cellsByKey) {
            if (cellsByKey.keySet().equals(sharedKeys)) {
                return;
            }
            synchronized (JobMemory.this) {
                leaveSharedParts();
                long more = sharedParts.bytesUnpaid(cellsByKey);
                requireWithinBounds(more);
                if (!change(this, more)) {
                    throw new Suspended();
                }
                sharedParts.join(this, cellsByKey);
                sharedKeys = Set.copyOf(cellsByKey.keySet());
            }
        }

        private void leaveSharedParts() {
            sharedParts.leave(this, sharedKeys);
            sharedKeys = Set.of();
        }

        private void requireWithinBounds(long more) {
            if (more > 0 && held + more > mostForOneJob) {
                throw MemoryAccount.exhausted(mostForOneJob);
            }
        }

        @Override
        public void giveWayIfAsked() {
            if (suspended) {
                throw new Suspended();
            }
        }

        void setSuspect(boolean now) {
            if (suspect != now) {
                synchronized (JobMemory.this) {
                    suspect = now;
                    needed = Math.max(needed, 1);
                    count(this, held, reserved);
                }
            }
        }

        void suspendAsSuspect() {
            setSuspect(true);
            suspended = true;
        }

        boolean isAskedToGiveWay() {
            return suspended;
        }

        long held() {
            return held;
        }

        boolean isWaiting() {
            synchronized (JobMemory.this) {
                return waiting.contains(this);
            }
        }

        /** Frees the heap of a run that has ended, but lets no other job in yet. */
        void dropParts() {
            parts.clear();
        }

        /** Gives back all that the job holds, and lets go of the parts themselves. The account can be used again. */
        @Override
        public void close() {
            dropParts();
            synchronized (JobMemory.this) {
                waiting.remove(this);
                admitted.drainPermits();
                suspended = false;
                leaveSharedParts();
                count(this, 0, 0);
                review();
            }
        }
    }

    synchronized Account open(AnalystId analyst, IntSupplier priority) {
        return new Account(shares.computeIfAbsent(analyst, _ -> new Share()), priority);
    }

    synchronized int waiting() {
        return waiting.size();
    }

    synchronized long held() {
        return holders.stream().mapToLong(Account::held).sum();
    }

    /** @return false if there is no room. The reservation then at least doubles, so that happens to a job only a few times */
    private synchronized boolean change(Account account, long bytes) {
        long held = account.held + bytes;
        account.needed = Math.max(account.needed, held);
        long more = countedFor(account, held) - account.counted;
        if (more > 0 && used + more > roomToGrow(account, held)) {
            account.needed = Math.max(account.needed, 2 * account.reserved);
            account.suspended = true;
            return false;
        }
        count(account, held, account.reserved);
        return true;
    }

    /** A job that is already large has more to lose than one that has just begun, so it may go further. */
    private long roomToGrow(Account account, long held) {
        long small = limit / SMALL_JOBS_THAT_FIT;
        if (held <= small) {
            return limit;
        }
        if (account.counted > small) {
            return limit / 8 * 7;
        }
        return gathering ? 0 : roomToBegin();
    }

    private long roomToBegin() {
        return limit / 4 * 3;
    }

    private long countedFor(Account account, long bytes) {
        return account.suspect && bytes > 0 ? limit / 2 : Math.min(bytes, limit / 2);
    }

    private void count(Account account, long held, long reserved) {
        long more = countedFor(account, Math.max(held, reserved)) - account.counted;
        account.held = held;
        account.reserved = reserved;
        account.counted += more;
        account.share.counted += more;
        used += more;
        if (more > 0 && account.counted > limit / SMALL_JOBS_THAT_FIT) {
            account.share.lastServed = ++grants;
        }
        if (account.counted == 0) {
            holders.remove(account);
        } else if (holders.add(account)) {
            account.since = nanos.getAsLong();
        }
    }

    private void awaitRoom(Account account, Runnable whileWaiting) throws InterruptedException {
        synchronized (this) {
            account.since = nanos.getAsLong();
            waiting.add(account);
            review();
        }
        while (!account.admitted.tryAcquire(BETWEEN_REVIEWS.toMillis(), TimeUnit.MILLISECONDS)) {
            whileWaiting.run();
            reviewIfDue();
        }
    }

    /** Turns end, priorities change and jobs shrink without anything else calling for a review. */
    synchronized void reviewIfDue() {
        if (nanos.getAsLong() - lastReview >= BETWEEN_REVIEWS.toNanos()) {
            review();
        }
    }

    private void review() {
        lastReview = nanos.getAsLong();
        gathering = false;
        if (!waiting.isEmpty()) {
            readPriorities();
            for (Account next = nextThatFits(); next != null; next = nextThatFits()) {
                waiting.remove(next);
                count(next, 0, next.needed);
                next.admitted.release();
            }
        }
    }

    /** They are read once, since a priority that changed during a sort would break it. */
    private void readPriorities() {
        List<Account> all = Stream.concat(waiting.stream(), holders.stream()).toList();
        holders.forEach(job -> job.promoted &= timeLeft(job) > 0);
        all.forEach(job -> job.priority = job.priorityNow.getAsInt());
        int highest = all.stream().mapToInt(job -> job.priority).max().orElseThrow();
        if (lastReview - lastPromotion >= BETWEEN_PROMOTIONS.toNanos()
                && all.stream().noneMatch(job -> job.promoted)) {
            waiting.stream()
                    .filter(job -> job.priority < highest && lastReview - job.since >= BETWEEN_PROMOTIONS.toNanos())
                    .findFirst()
                    .ifPresent(job -> job.promoted = true);
        }
        all.stream().filter(job -> job.promoted).forEach(job -> {
            job.priority = highest + 1;
            lastPromotion = lastReview;
        });
    }

    /** Null if none does, or if room is being made for one. A job for which none can be made is passed by smaller ones. */
    private Account nextThatFits() {
        List<Account> inTurn = new ArrayList<>(waiting);
        inTurn.sort(Comparator.<Account>comparingInt(job -> -job.priority)
                .thenComparingLong(job -> job.share.counted)
                .thenComparingLong(job -> job.share.lastServed));
        long leastInVain = Long.MAX_VALUE;
        for (Account job : inTurn) {
            long lacking = used + countedFor(job, job.needed) - roomToBegin();
            if (lacking <= 0) {
                return job;
            }
            if (lacking < leastInVain && (suspendOthersFor(job, lacking) || willSoonFit(job, lacking))) {
                gathering = true;
                return null;
            }
            leastInVain = Math.min(leastInVain, lacking);
        }
        return null;
    }

    /** Takes the newest jobs of the analysts who hold most, which have least to replay. It takes none unless that is enough. */
    private boolean suspendOthersFor(Account job, long lacking) {
        List<Account> candidates = new ArrayList<>(holders.reversed());
        candidates.sort(Comparator.<Account, Boolean>comparing(other -> !other.suspended)
                .thenComparingInt(other -> other.priority)
                .thenComparingLong(other -> -other.share.counted));
        Map<Share, Long> left = new HashMap<>();
        List<Account> chosen = new ArrayList<>();
        long freed = 0;
        for (Account other : candidates) {
            long ofItsAnalyst = left.getOrDefault(other.share, other.share.counted);
            if (freed < lacking && (other.suspended || mustGiveWay(other, ofItsAnalyst, job))) {
                left.put(other.share, ofItsAnalyst - other.counted);
                chosen.add(other);
                freed += other.counted;
            }
        }
        if (freed >= lacking) {
            chosen.forEach(this::suspend);
        }
        return freed >= lacking;
    }

    private boolean mustGiveWay(Account holder, long ofItsAnalyst, Account job) {
        if (holder.priority != job.priority) {
            // An urgent job's own turns must grow too, or it might never get beyond its replay.
            return holder.priority < job.priority && (!job.promoted || timeLeft(holder) <= 0);
        }
        // An analyst who holds nothing gets room for one job of any size, if the others can each keep a job.
        long leastLeft = job.share.counted == 0 ? 1 : job.share.counted + countedFor(job, job.needed);
        return ofItsAnalyst - holder.counted >= leastLeft || (takesTurnsWith(holder, job) && timeLeft(holder) <= 0);
    }

    /** Otherwise a stream of short jobs could keep a large one waiting for ever. */
    private boolean willSoonFit(Account job, long lacking) {
        return lacking
                <= holders.stream()
                        .filter(holder -> takesTurnsWith(holder, job) && timeLeft(holder) <= FIRST_TURN.toNanos())
                        .mapToLong(holder -> holder.counted)
                        .sum();
    }

    private boolean takesTurnsWith(Account holder, Account job) {
        return lastReview - job.since >= FIRST_TURN.toNanos()
                && holder.priority <= job.priority
                && (job.promoted || holder.share.counted > job.share.counted);
    }

    private long timeLeft(Account holder) {
        return holder.since + holder.turn - lastReview;
    }

    /** The job notices when it next says what it holds, or before its next round trip. */
    private void suspend(Account holder) {
        if (!holder.suspended && timeLeft(holder) <= 0) {
            holder.turn = GROWTH_OF_A_TURN * (lastReview - holder.since);
        }
        holder.suspended = true;
    }
}
