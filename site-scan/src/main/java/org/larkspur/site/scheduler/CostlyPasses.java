package org.larkspur.site.scheduler;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.scan.ScanTask;

/**
 * Holds {@linkplain ScheduledPass#isCostly costly} passes back from the queues of {@link ScanAdmission}. They may keep their
 * memory for hours, so together they get no more than one consumer may have, and one analyst gets few at a time.
 */
final class CostlyPasses {
    private static final long MOST_FLOPS_OF_AN_ANALYST = 1L << 22;

    private final Set<ScheduledPass> waiting = new LinkedHashSet<>();
    private final Map<AnalystId, Long> flops = new HashMap<>();
    private long bytes;

    void add(ScheduledPass pass) {
        waiting.add(pass);
    }

    int waiting() {
        return waiting.size();
    }

    /** Hands over those that may go on now. None overtakes one that waits for memory, unless it was cancelled. */
    void release(Consumer<ScheduledPass> queue) {
        boolean full = false;
        for (Iterator<ScheduledPass> each = waiting.iterator(); each.hasNext(); ) {
            ScheduledPass pass = each.next();
            ScanTask task = pass.task();
            long own = flops.getOrDefault(task.request.analyst(), 0L);
            boolean due = own == 0 || own + task.flopsPerRow <= MOST_FLOPS_OF_AN_ANALYST;
            full |= due && bytes + task.bytes() > WorkMemory.LARGEST_CONSUMER;
            if ((due && !full) || task.request.cancelled()) {
                each.remove();
                count(task, 1);
                queue.accept(pass);
            }
        }
    }

    void leave(ScheduledPass pass) {
        count(pass.task(), -1);
    }

    private void count(ScanTask task, int sign) {
        bytes += sign * task.bytes();
        flops.merge(task.request.analyst(), sign * task.flopsPerRow, Long::sum);
        flops.remove(task.request.analyst(), 0L);
    }
}
