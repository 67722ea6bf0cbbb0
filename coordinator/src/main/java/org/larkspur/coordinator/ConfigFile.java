package org.larkspur.coordinator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.id.SiteId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's settings, of which only {@code sites} follows the file. A site that it lacks is turned away. */
final class ConfigFile {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigFile.class);

    private final Path file;
    private CoordinatorConfig config;
    private String trouble = "";

    ConfigFile(Path file) throws IOException {
        this.file = file;
        this.config = CoordinatorConfig.read(file);
    }

    CoordinatorConfig config() {
        return config;
    }

    /** @return whether the list has changed. A file that is half written, or wrong, changes nothing. */
    boolean reread() {
        List<String> sites;
        try {
            sites = CoordinatorConfig.read(file).sites().stream()
                    .map(name -> new SiteId(name).name())
                    .toList();
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(trouble)) {
                LOG.error("the sites stay as they were, since {} cannot be read: {}", file, e.toString());
            }
            trouble = e.toString();
            return false;
        }
        trouble = "";
        if (Set.copyOf(sites).equals(Set.copyOf(config.sites()))) {
            return false;
        }
        LOG.info("the sites are now {}, so the coordinator starts again", sites);
        config = config.withSites(sites);
        return true;
    }
}
