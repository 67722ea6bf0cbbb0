/**
 * Decides which block each of a site's threads scans next, and for which consumers. {@link
 * org.larkspur.site.scheduler.SharedScan} has the threads, and {@link org.larkspur.site.scheduler.SharingPolicy} the rules.
 */
package org.larkspur.site.scheduler;
