package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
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

    private record Edition(FileTime modified, long size, Object identity) {}

    private record Reading(Optional<Edition> edition, SitePolicy policy) {}

    /** @throws IOException if the file is broken from the start, which is better told at once */
    public PolicyFile(Path file) throws IOException {
        this.file = file;
        this.last = new Reading(edition(), JsonFile.read(file, SitePolicy.class));
    }

    public SitePolicy current() {
        Reading reading = last;
        return reading.edition().equals(edition()) ? reading.policy() : reread();
    }

    private synchronized SitePolicy reread() {
        Optional<Edition> edition = edition();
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

    private Optional<Edition> edition() {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Optional.of(new Edition(attributes.lastModifiedTime(), attributes.size(), attributes.fileKey()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
