package org.larkspur.site.gateway;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The replies that one link may not have sent yet, each with a test of whether the policy has since turned against it. */
final class QueuedReplies {
    private record Reply(long bytes, BooleanSupplier isRevoked) {}

    private final Queue<Reply> replies = new ArrayDeque<>();
    private long bytes;

    synchronized void add(long size, BooleanSupplier isRevoked) {
        replies.add(new Reply(size, isRevoked));
        bytes += size;
    }

    /** A link sends in order, so a reply has left if those behind it make up the whole backlog. */
    synchronized boolean anyIsRevoked(LongSupplier backlog) {
        long waiting = backlog.getAsLong();
        while (!replies.isEmpty() && bytes - replies.element().bytes >= waiting) {
            bytes -= replies.remove().bytes;
        }
        return replies.stream().anyMatch(reply -> reply.isRevoked.getAsBoolean());
    }
}
