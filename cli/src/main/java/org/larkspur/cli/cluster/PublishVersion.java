package org.larkspur.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Folders;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.SchemaFile;

/** {@code cluster publish}: a new data version at one site. */
record PublishVersion(RunFolder folder, ClusterLayout layout, String site) {
    private static final Duration ANNOUNCEMENT = Duration.ofSeconds(10);

    PublishVersion {
        if (!layout.sites().contains(site)) {
            throw new CommandFailure(Exit.USAGE, "there is no site " + site + "; the sites are " + layout.sites());
        }
    }

    /** The site imports from copies, so the caller may write its next version over the same files. */
    DataVersion publish(Path source) throws IOException, InterruptedException {
        RunFolder.Node node = folder.node(site);
        List<DataFile> files = DataFile.inSiteFolder(source.toAbsolutePath().normalize());
        Path kept = Files.createTempDirectory(Files.createDirectories(node.published()), "version-");
        try {
            for (DataFile file : files) {
                Files.copy(file.path(), kept.resolve(file.path().getFileName()));
                SchemaFile.in(source, file.dataset(), SchemaFile.NONE).saveIn(kept, file.dataset());
            }
            DataVersion version = SiteAdmin.publish(SiteConfig.read(node.config()), kept);
            awaitAnnouncement(version);
            return version;
        } catch (ImportException refused) {
            Folders.delete(kept);
            throw new CommandFailure(refused.getMessage().replace(kept.toString(), source.toString()));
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
