package org.larkspur.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.cli.Folders;
import org.larkspur.coordinator.ledger.LedgerDatabase;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.site.store.SiteStore;

/** Nodes serve as soon as they can, so a cluster whose first {@code cluster up} never finished may have been used. */
final class SignsOfUse {
    private SignsOfUse() {}

    /** Whether a node has taken a job, released an aggregate or been published to. What cannot be read may be any of these. */
    static boolean in(RunFolder folder) {
        try {
            for (Path root : Files.notExists(folder.nodes()) ? List.<Path>of() : Folders.list(folder.nodes())) {
                RunFolder.Node node = new RunFolder.Node(root);
                if (holdsJobsOrReleases(node) || wasPublishedTo(node)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException doubt) {
            return true;
        }
    }

    /** A ledger keeps its jobs in a database, or in packs until it has been migrated. */
    private static boolean holdsJobsOrReleases(RunFolder.Node node) throws IOException {
        try (Stream<Path> files = Files.walk(node.root())) {
            for (Path file :
                    files.filter(path -> !path.startsWith(node.source())).toList()) {
                String name = file.getFileName().toString();
                if (Files.isRegularFile(file)
                        && (name.startsWith("pack-")
                                || (name.equals(LedgerDatabase.FILE) && LedgerDatabase.holdsJobs(file))
                                || (name.endsWith(".jsonl") && hasRelease(file)))) {
                    return true;
                }
            }
            return false;
        }
    }

    private static boolean hasRelease(Path log) throws IOException {
        try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
            return lines.anyMatch(line -> line.contains("\"aggregate\"") || line.contains("\"masked\""));
        }
    }

    /** The first version has one table for each file. */
    private static boolean wasPublishedTo(RunFolder.Node node) throws IOException {
        long tables = tablesOf(node);
        return tables > 0 && tables > SourceFiles.in(node.source()).size();
    }

    /** Only a history that is there, and can be read, shows that. */
    static boolean hasOnlyItsFirstVersion(RunFolder.Node node) {
        try {
            return tablesOf(node) > 0 && !wasPublishedTo(node);
        } catch (IOException | UncheckedIOException doubt) {
            return false;
        }
    }

    private static long tablesOf(RunFolder.Node node) throws IOException {
        return SiteStore.tablesPublished(node.marks().resolve("store"));
    }
}
