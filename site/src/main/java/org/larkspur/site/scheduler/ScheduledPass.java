package org.larkspur.site.scheduler;

import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.ScanTask;

/** A consumer's pass, and where the policy has placed it. */
record ScheduledPass(ScanTask task, SharingPolicy.Place<KeptValues> place) {}
