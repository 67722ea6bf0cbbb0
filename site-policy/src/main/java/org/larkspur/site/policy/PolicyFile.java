package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.disk.FileStamp;
import org.larkspur.site.store.LendersTerms;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The policy as its owner last saved it. A change binds the very next message. While the file is missing or broken,
 * nobody is admitted, and it is read again each time, since the fault may pass or lie in an approval.
 */
public final class PolicyFile {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyFile.class);

    private final Path file;
    private final LibraryConsent consent;
    private volatile Reading last;

    private record Reading(
            Optional<FileStamp> stamp,
            SitePolicy policy,
            Approvals approvals,
            Approvals guarded,
            Optional<String> failure) {
        boolean holdsFor(Optional<FileStamp> now) {
            return failure.isEmpty() && stamp.equals(now);
        }
    }

    /** @throws IOException if the file is broken from the start, which is better told at once */
    public PolicyFile(Path file) throws IOException {
        this(file, new LibraryConsent(Optional.empty()));
    }

    public PolicyFile(Path file, LibraryConsent consent) throws IOException {
        this.file = file;
        this.consent = consent;
        this.last = read(FileStamp.of(file));
    }

    public SitePolicy current() {
        Reading reading = last;
        return reading.holdsFor(FileStamp.of(file)) ? reading.policy() : reread();
    }

    /** Whether nobody is admitted because the file, or an approval that it names, cannot be read. */
    public boolean isUnreadable() {
        current();
        return last.failure().isPresent();
    }

    /** As of the last call of {@link #current}. Their files are read only when the policy's own has changed, or is unreadable. */
    public Approvals approvals() {
        return last.approvals();
    }

    /** The same for a job on these datasets. A lender under approvals holds a partner that admits any script to the library. */
    public Approvals approvalsFor(Snapshot snapshot, Set<DatasetName> datasets, LendersTerms lenders) {
        return lenders.needApprovalsFor(snapshot, datasets) ? last.guarded() : last.approvals();
    }

    public void warnIfOpen() {
        if (!last.policy().needsApprovals()) {
            LOG.warn("In {}, {}", file, SitePolicy.ANY_SCRIPT_WARNING);
        }
    }

    private Reading read(Optional<FileStamp> stamp) throws IOException {
        SitePolicy policy = SitePolicy.read(file);
        if (consent.isNeededFor(policy)) {
            LOG.warn("In {}, {}", file, LibraryConsent.NEEDED_WARNING);
        }
        try {
            Approvals approvals = Approvals.of(policy, file, consent);
            Approvals guarded = approvals.admitEverything() ? Approvals.ofLibrary(policy) : approvals;
            return new Reading(stamp, policy, approvals, guarded, Optional.empty());
        } catch (InvalidPathException e) {
            throw new IOException("\"scripts\" has a name that no file can have", e);
        }
    }

    private synchronized SitePolicy reread() {
        Optional<FileStamp> stamp = FileStamp.of(file);
        if (!last.holdsFor(stamp)) {
            try {
                last = read(stamp);
                LOG.info("The policy has changed");
                warnIfOpen();
            } catch (IOException e) {
                SitePolicy nobody = last.policy().closed();
                Approvals none = last.failure().isPresent() ? last.approvals() : new Approvals(nobody);
                Reading closed = new Reading(stamp, nobody, none, none, Optional.of(e.toString()));
                if (!closed.equals(last)) {
                    LOG.error("Admitting nobody until {} is corrected: {}", file, e.getMessage());
                }
                last = closed;
            }
        }
        return last.policy();
    }
}
