package org.larkspur.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.PublishOptions;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.store.Published;

/** {@code cluster publish}: a new data version at one site. */
record PublishVersion(RunFolder folder, ClusterLayout layout, String site) {
    private static final Duration ANNOUNCEMENT = Duration.ofSeconds(10);

    PublishVersion {
        if (!layout.sites().contains(site)) {
            throw new CommandFailure(Exit.USAGE, "there is no site " + site + "; the sites are " + layout.sites());
        }
    }

    /** The site keeps copies, so the caller may write its next version over the same files. */
    Published publish(Optional<Path> source, PublishOptions options) throws IOException, InterruptedException {
        if (source.isPresent() && !Files.isDirectory(source.get())) {
            throw new CommandFailure(Exit.USAGE, source.get() + " is not a folder");
        }
        try {
            Published published =
                    options.publish(SiteConfig.read(folder.node(site).config()), source);
            if (options.erases()) {
                RetainedSources.forget(
                        SourceFiles.in(source.orElseThrow()).keySet(),
                        folder.node(site).source());
            }
            if (!options.isDryRun()) {
                awaitAnnouncement(published.version());
            }
            return published;
        } catch (ImportException refused) {
            throw new CommandFailure(refused.getMessage());
        }
    }

    /** So that the very next script can name a new dataset. The version stands whether or not a leader hears of it now. */
    private void awaitAnnouncement(DataVersion version) throws IOException, InterruptedException {
        if (layout.cut().contains(site)) {
            return;
        }
        ApiClient api = Manifest.read(folder).client(ANNOUNCEMENT);
        try {
            Polling.await(
                    ANNOUNCEMENT,
                    () -> api.get("/v1/sites").path("sites").valueStream().anyMatch(known -> has(known, version)));
        } catch (CommandFailure noLeader) {
            // The site announces itself to whoever leads next.
        }
    }

    private boolean has(JsonNode known, DataVersion version) {
        return known.path("name").asText().equals(site)
                && known.path("version").asText().equals(version.name());
    }
}
