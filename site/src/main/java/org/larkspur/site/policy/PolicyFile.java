package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.protocol.disk.FileStamp;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The policy as its owner last saved it. A change binds the very next message. While the file is missing or broken,
 * nobody is admitted.
 */
public final class PolicyFile {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyFile.class);

    private final Path file;
    private volatile Reading last;

    private record Reading(Optional<FileStamp> stamp, SitePolicy policy, Approvals approvals) {}

    /** @throws IOException if the file is broken from the start, which is better told at once */
    public PolicyFile(Path file) throws IOException {
        this.file = file;
        this.last = read(FileStamp.of(file));
    }

    public SitePolicy current() {
        Reading reading = last;
        return reading.stamp().equals(FileStamp.of(file)) ? reading.policy() : reread();
    }

    /** As of the last call of {@link #current}. Their files are read only when the policy's own has changed. */
    public Approvals approvals() {
        return last.approvals();
    }

    public void warnIfOpen() {
        if (!last.policy().needsApprovals()) {
            LOG.warn("In {}, {}", file, SitePolicy.ANY_SCRIPT_WARNING);
        }
    }

    private Reading read(Optional<FileStamp> stamp) throws IOException {
        SitePolicy policy = JsonFile.read(file, SitePolicy.class);
        return new Reading(stamp, policy, policy.approvalsBeside(file));
    }

    private synchronized SitePolicy reread() {
        Optional<FileStamp> stamp = FileStamp.of(file);
        if (!last.stamp().equals(stamp)) {
            try {
                last = read(stamp);
                LOG.info("The policy has changed");
                warnIfOpen();
            } catch (IOException e) {
                last = new Reading(stamp, last.policy().closed(), Approvals.NOTHING);
                LOG.error("Admitting nobody until {} is corrected: {}", file, e.getMessage());
            }
        }
        return last.policy();
    }
}
