package org.larkspur.site.store;

import java.util.HashSet;
import java.util.Set;

/**
 * Which segments a start reads whole before the site serves. The blocks of all the others are checked as they are read.
 *
 * @param suspects those in which damage was found since the last start
 * @param bytes how much else is read. It costs no time to speak of, and spares a small site a restart for damage that it has at the start
 */
public record StartChecks(Set<SegmentId> suspects, long bytes) {
    public static final StartChecks USUAL = new StartChecks(Set.of(), 64 << 20);

    /** For the start that rebuilds these. After a second find the disk is failing, and a start for each segment would never end. */
    StartChecks after(Set<SegmentId> damaged) {
        Set<SegmentId> all = new HashSet<>(suspects);
        all.addAll(damaged);
        return new StartChecks(all, suspects.isEmpty() ? bytes : Long.MAX_VALUE);
    }

    boolean coverAll() {
        return bytes == Long.MAX_VALUE;
    }
}
