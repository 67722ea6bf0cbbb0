package org.larkspur.site.scheduler;

import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.ScanTask;

/** A consumer's pass, and where the policy has placed it. */
record ScheduledPass(ScanTask task, SharingPolicy.Place<KeptValues> place) {
    /** In operations for each row. Beside so many, sharing the reading saves little. */
    private static final long COSTLY = 1 << 18;

    /** Tables that jobs have in common also share arithmetic with each other. */
    private static final long COSTLY_FOR_A_SHARED_TABLE = 1 << 22;

    /** Whether it would slow down any pass that went in step with it, or waited for its end. */
    boolean isCostly() {
        return place.cost() > (place.job().isPresent() ? COSTLY : COSTLY_FOR_A_SHARED_TABLE);
    }
}
