package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.protocol.disk.FileStamp;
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
            Optional<FileStamp> stamp, SitePolicy policy, Approvals approvals, Optional<String> failure) {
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
            return new Reading(stamp, policy, Approvals.of(policy, file, consent), Optional.empty());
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
                Reading closed = new Reading(
                        stamp,
                        nobody,
                        last.failure().isPresent() ? last.approvals() : new Approvals(nobody),
                        Optional.of(e.toString()));
                if (!closed.equals(last)) {
                    LOG.error("Admitting nobody until {} is corrected: {}", file, e.getMessage());
                }
                last = closed;
            }
        }
        return last.policy();
    }
}
