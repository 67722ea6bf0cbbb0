package org.larkspur.coordinator.ledger;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * The right to write to the ledger, from one election to the next. It ends at the first write that fails, so writers
 * never retry: whoever leads next, be it this same coordinator, starts again from what the ledger holds.
 */
public final class LeaderTerm {
    /** The most that one command may attach. */
    public static final int MAX_ATTACHED_BYTES = 3 << 20;

    /** The most that one command may put. In base64 that is just under the 4 MiB that Ratis allows an entry. */
    public static final int MAX_PUT_BYTES = 47 << 16;

    private static final int MAX_BYTES_IN_FLIGHT = 16 << 20;

    /** Entries wait meanwhile, so more than this are forgotten in several steps. */
    private static final int MOST_FORGOTTEN_AT_ONCE = 200;

    private final Replica replica;
    private final long term;
    private final boolean alone;
    private final BooleanSupplier isOutOfDate;
    private final Semaphore room = new Semaphore(MAX_BYTES_IN_FLIGHT);
    private final Set<CompletableFuture<Void>> inFlight = ConcurrentHashMap.newKeySet();
    private final AtomicLong acknowledged = new AtomicLong();
    private volatile boolean over;
    private volatile Duration kept;
    private CompletableFuture<Void> confirming = CompletableFuture.completedFuture(null);
    private boolean nextConfirmationWaits;
    private long lastTick = System.nanoTime();
    private CompletableFuture<Void> ageing = CompletableFuture.completedFuture(null);

    /** @param isOutOfDate whether a site has just told of a later ledger, so that no job may be accepted or completed */
    LeaderTerm(Replica replica, long term, boolean alone, BooleanSupplier isOutOfDate) {
        this.isOutOfDate = isOutOfDate;
        this.replica = replica;
        this.term = term;
        this.alone = alone;
        this.kept = alone ? replica.retention().age() : Retention.FOR_EVER;
    }

    /** Greater than that of any leader term before it, even one that a lost disk has forgotten. Sites fence by it. */
    public long term() {
        return term;
    }

    /** It covers every write of which anybody has been told that it is durable. */
    public LedgerProgress progress() {
        return new LedgerProgress(term, acknowledged.get());
    }

    /**
     * Commands that one thread submits are applied in that order. The future fails with {@link NotLeading}, or else, for a
     * value that is too large, with an {@link IllegalArgumentException} that leaves the term as it is.
     */
    public CompletableFuture<Void> submit(Command command) {
        if (command instanceof Command.Put(String key, byte[] value) && value.length > MAX_PUT_BYTES) {
            return CompletableFuture.failedFuture(
                    new IllegalArgumentException(value.length + " bytes for " + key + " do not fit in one entry"));
        }
        return submit(new LedgerEntry(term, command, Map.of()));
    }

    /**
     * Returns once the command is on a majority of the disks, and has been applied here. Ignores interrupts.
     *
     * @throws NotLeading if the leader term ends first
     */
    public void commit(Command command, Map<Document, byte[]> attachments) {
        LedgerEntry entry = new LedgerEntry(term, command, attachments);
        if (entry.attachedBytes() > MAX_ATTACHED_BYTES) {
            throw new IllegalArgumentException(entry.attachedBytes() + " bytes do not fit in one entry");
        }
        if (!over && (replica.machine().stopsForLostDatabase() || isOutOfDate.getAsBoolean())) {
            end();
            throw new NotLeading();
        }
        room.acquireUninterruptibly(entry.attachedBytes());
        try {
            if (entry.oversized().isEmpty()) {
                await(submit(entry));
            } else {
                commitWithFiles(entry);
            }
        } finally {
            room.release(entry.attachedBytes());
        }
    }

    /**
     * Returns once a majority has agreed, after the call began, that this coordinator leads. So the ledger here holds
     * all that anyone had been told by then. It reads no clock, and a pause cannot fool it.
     *
     * @throws NotLeading if the leader term ends first
     */
    public void confirm() {
        if (over) {
            throw new NotLeading();
        }
        if (!alone) {
            await(nextConfirmation());
        }
    }

    /** Has the coordinators compare their jobs now, and not only at the first tick. No job is forgotten before that tick. */
    void startComparison() {
        ageing = submit(new Command.Age(0, Retention.FOR_EVER.toMillis(), 0));
    }

    /** One of several coordinators forgets no job until it is told what they have agreed on. */
    void keepJobsFor(Duration agreed) {
        kept = agreed;
    }

    /** One tick at most, however far the monotonic clock has moved: keeping a job too long does no harm. */
    void keepTime(long nanos) {
        if (nanos - lastTick >= Retention.TICK.toNanos()) {
            lastTick = nanos;
            age(Retention.TICK.toMillis(), MOST_FORGOTTEN_AT_ONCE);
        } else if (ageing.isDone() && replica.machine().hasExpiredJobs()) {
            age(0, MOST_FORGOTTEN_AT_ONCE);
        }
    }

    boolean isOver() {
        return over;
    }

    /** If this coordinator still has its majority, it begins another term at once. */
    public void end() {
        over = true;
        inFlight.forEach(write -> write.completeExceptionally(new NotLeading()));
    }

    private void age(long millis, int mostForgotten) {
        ageing = submit(new Command.Age(millis, kept.toMillis(), mostForgotten));
    }

    /** The files are written on another thread, since an interrupt would fail a sync. */
    private void commitWithFiles(LedgerEntry entry) {
        if (over) {
            throw new NotLeading();
        }
        LedgerEntry detached;
        try {
            detached = CompletableFuture.supplyAsync(() -> replica.machine().detach(entry), Thread::startVirtualThread)
                    .join();
        } catch (CompletionException _) {
            end();
            throw new NotLeading();
        }
        try {
            await(submit(detached));
        } finally {
            detached.files().values().forEach(piece -> replica.machine().files().unpin(piece.hash()));
        }
    }

    /** A confirmation that is under way began too early, so all who come meanwhile share the one after it. */
    private synchronized CompletableFuture<Void> nextConfirmation() {
        if (!nextConfirmationWaits) {
            nextConfirmationWaits = true;
            confirming = confirming.thenComposeAsync(_ -> beginConfirmation(), Thread::startVirtualThread);
        }
        return confirming;
    }

    private CompletableFuture<Void> beginConfirmation() {
        synchronized (this) {
            nextConfirmationWaits = false;
        }
        return submit(new Command.Confirm());
    }

    private CompletableFuture<Void> submit(LedgerEntry entry) {
        CompletableFuture<Void> write = new CompletableFuture<>();
        inFlight.add(write);
        @SuppressWarnings("CollectionUndefinedEquality") // Each write is equal only to itself.
        var _ = write.whenComplete((_, _) -> inFlight.remove(write));
        if (over) {
            end();
            return write;
        }
        var _ = replica.append(entry).whenComplete((_, failure) -> {
            if (failure == null) {
                acknowledged.incrementAndGet();
                write.complete(null);
            } else {
                end();
            }
        });
        return write;
    }

    private static void await(CompletableFuture<Void> write) {
        try {
            write.join();
        } catch (CompletionException _) {
            throw new NotLeading();
        }
    }
}
