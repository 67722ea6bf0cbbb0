package org.larkspur.site.store;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Looks for damage to the segments that are in use, before a job meets it. No answer depends on this, since every block is checked
 * as it is read.
 */
final class FileChecks {
    /** Each costs a system call before every release, and a site may have thousands. */
    private static final int FILES_AT_A_GLANCE = 6;

    private final List<TableFile> files = new CopyOnWriteArrayList<>();
    private final AtomicInteger nextToGlanceAt = new AtomicInteger();
    private final Set<SegmentId> touched = ConcurrentHashMap.newKeySet();
    private int scrubbing;
    private long scrubbed;

    void add(TableFile file) {
        files.add(file);
    }

    /** Call it before the file is deleted. */
    void remove(TableFile file) {
        files.remove(file);
    }

    /** False once a block has failed its checksum, or some program is seen to have touched a file. Any thread may ask. */
    boolean intact() {
        TableFile[] all = files.toArray(TableFile[]::new);
        int first = nextToGlanceAt.getAndAdd(FILES_AT_A_GLANCE);
        for (int i = 0; i < Math.min(all.length, FILES_AT_A_GLANCE); i++) {
            glanceAt(all[Math.floorMod(first + i, all.length)]);
        }
        for (TableFile file : all) {
            if (file.corrupt()) {
                return false;
            }
        }
        return touched.isEmpty();
    }

    /** The segments for which {@link #intact} is false. */
    Set<SegmentId> suspects() {
        Set<SegmentId> suspects = new HashSet<>(touched);
        files.stream()
                .filter(TableFile::corrupt)
                .forEach(file -> suspects.add(file.footer().id()));
        return suspects;
    }

    /** Asks whether any file was touched, and checks about that many bytes, going on from the last call. */
    void scrub(long budget) {
        files.forEach(this::glanceAt);
        long left = budget;
        for (int visited = 0; left > 0 && visited < files.size(); visited++) {
            scrubbing %= files.size();
            TableFile file = files.get(scrubbing);
            long bytes = Math.clamp(file.size() - scrubbed, 0, left);
            file.scrub(bytes);
            left -= bytes;
            scrubbed += bytes;
            if (scrubbed >= file.size()) {
                scrubbing++;
                scrubbed = 0;
            }
        }
    }

    private void glanceAt(TableFile file) {
        // A file that was dropped meanwhile is deleted on purpose.
        if (!file.untouched() && files.contains(file)) {
            touched.add(file.footer().id());
        }
    }
}
