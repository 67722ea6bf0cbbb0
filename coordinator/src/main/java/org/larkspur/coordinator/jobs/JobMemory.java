package org.larkspur.coordinator.jobs;

import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.value.MemoryAccount;

/**
 * The heap that jobs share for their matrices and their sites' answers. A job that needs more than is left waits. Since
 * it waits while it holds some, one job at a time may overdraw: that one never waits, and frees its memory in the end.
 * The overdraft goes to the job that has waited longest, so none starves.
 */
final class JobMemory {
    /** A job that holds more than so small a part of the whole leaves a third to those that hold less. */
    private static final int SMALL_JOBS_THAT_FIT = 64;

    private final long limit;
    private final long mostForOneJob;
    private final SequencedSet<Account> waiting = new LinkedHashSet<>();
    private long used;
    private Account overdrawn;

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
        private long held;
        private Runnable giveUp = () -> {};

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

        @Override
        public void close() {
            synchronized (JobMemory.this) {
                add(this, -held);
            }
        }
    }

    Account open() {
        return new Account();
    }

    private synchronized void change(Account account, long more) throws InterruptedException {
        try {
            while (more > 0 && account != overdrawn && !fits(account.held + more, more)) {
                waiting.add(account);
                if (overdrawn == null && waiting.getFirst() == account) {
                    overdrawn = account;
                } else {
                    account.giveUp.run();
                    wait();
                }
            }
        } finally {
            if (waiting.remove(account) && overdrawn == null) {
                notifyAll();
            }
        }
        add(account, more);
    }

    /** The overdraft is not held against the others: the heap has room for one job beside the limit. */
    private boolean fits(long holding, long more) {
        long room = holding > limit / SMALL_JOBS_THAT_FIT ? limit / 3 * 2 : limit;
        return used - (overdrawn == null ? 0 : overdrawn.held) + more <= room;
    }

    private void add(Account account, long more) {
        account.held += more;
        used += more;
        boolean settled = account == overdrawn && (account.held == 0 || fits(account.held, account.held));
        if (settled) {
            overdrawn = null;
        }
        if (settled || more < 0) {
            notifyAll();
        }
    }
}
