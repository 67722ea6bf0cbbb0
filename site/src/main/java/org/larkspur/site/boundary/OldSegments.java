package org.larkspur.site.boundary;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.protocol.disk.FileStamp;

/** Keeps two copies of each finished segment while the site runs. It reads only those whose files have changed since it last looked. */
final class OldSegments {
    private final List<LogFolder> copies;
    private final Reconciliation reconciliation;
    private final Map<Long, List<Optional<FileStamp>>> whole = new HashMap<>();
    private volatile List<Optional<FileStamp>> foldersAtLastLook;

    /** The copies must have been reconciled just now. */
    OldSegments(List<LogFolder> copies, Reconciliation reconciliation, LogHead head) throws IOException {
        this.copies = copies;
        this.reconciliation = reconciliation;
        this.foldersAtLastLook = stampsOfFolders();
        finishedBefore(head).forEach(segment -> whole.put(segment, stampsOf(segment)));
    }

    /** Cheap enough for every write. A file that is deleted or replaced changes its folder's stamp. */
    void mendIfAFolderHasChanged(LogHead head) throws IOException {
        if (!stampsOfFolders().equals(foldersAtLastLook)) {
            mend(head);
        }
    }

    synchronized void mend(LogHead head) throws IOException {
        reconciliation.createFolders();
        List<Optional<FileStamp>> folders = stampsOfFolders();
        List<Long> finished = finishedBefore(head);
        whole.keySet().retainAll(Set.copyOf(finished));
        for (long segment : finished) {
            List<Optional<FileStamp>> stamps = stampsOf(segment);
            if (!stamps.equals(whole.get(segment)) && !reconciliation.equalInBoth(segment)) {
                reconciliation.repair(segment);
            }
            whole.put(segment, stamps);
        }
        foldersAtLastLook = folders;
    }

    private List<Long> finishedBefore(LogHead head) throws IOException {
        return reconciliation.newestFirst().stream()
                .filter(firstSeq -> firstSeq <= head.seq())
                .skip(1)
                .toList();
    }

    private List<Optional<FileStamp>> stampsOf(long segment) {
        return copies.stream().map(copy -> FileStamp.of(copy.file(segment))).toList();
    }

    private List<Optional<FileStamp>> stampsOfFolders() {
        return copies.stream().map(copy -> FileStamp.of(copy.path())).toList();
    }
}
