package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.site.disk.Edition;
import org.larkspur.site.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The policy as its owner last saved it. A change binds the very next request. While the file is missing or broken,
 * nobody is admitted.
 */
public final class PolicyFile {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyFile.class);

    private final Path file;
    private volatile Reading last;

    private record Reading(Optional<Edition> edition, SitePolicy policy) {}

    /** @throws IOException if the file is broken from the start, which is better told at once */
    public PolicyFile(Path file) throws IOException {
        this.file = file;
        this.last = new Reading(Edition.of(file), JsonFile.read(file, SitePolicy.class));
    }

    public SitePolicy current() {
        Reading reading = last;
        return reading.edition().equals(Edition.of(file)) ? reading.policy() : reread();
    }

    private synchronized SitePolicy reread() {
        Optional<Edition> edition = Edition.of(file);
        if (!last.edition().equals(edition)) {
            try {
                last = new Reading(edition, JsonFile.read(file, SitePolicy.class));
                LOG.info("The policy has changed");
            } catch (IOException e) {
                last = new Reading(edition, last.policy().closed());
                LOG.error("Admitting nobody until {} is mended: {}", file, e.getMessage());
            }
        }
        return last.policy();
    }
}
