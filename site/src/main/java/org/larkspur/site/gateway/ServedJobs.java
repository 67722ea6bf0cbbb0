package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.store.OrphanedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that each version served while it was current. An old version serves only those again, or analysts could subtract
 * one version from another at will. A version has a folder, each analyst's script and arguments a file, and each job a line.
 * Nothing is synced: a line that is lost costs a repeat, and never admits one.
 */
final class ServedJobs {
    private static final Logger LOG = LoggerFactory.getLogger(ServedJobs.class);

    /** @param id for a repeat, that of the job that it repeats */
    record Job(JobId id, List<SiteId> sites) {
        private String line() {
            return id + " " + Sha256.hex(sites.stream().sorted().toList().toString()) + "\n";
        }
    }

    private final Path folder;

    ServedJobs(Path markFolder) {
        this.folder = markFolder.resolve("served-jobs");
    }

    void note(DataVersion version, AnalystId analyst, JobScript script, Job job) {
        Path file = fileOf(version, analyst, script);
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(file, job.line(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            LOG.warn("job {}: it cannot be repeated after the next publication: {}", job.id(), e.toString());
        }
    }

    boolean has(DataVersion version, AnalystId analyst, JobScript script, Job job) {
        try {
            return Files.readString(fileOf(version, analyst, script), StandardCharsets.ISO_8859_1)
                    .contains(job.line());
        } catch (IOException _) {
            return false;
        }
    }

    /** For a step of an attempt that the site has forgotten, which names neither the job that it repeats nor its sites. */
    boolean hasAny(DataVersion version, AnalystId analyst, JobScript script) {
        return Files.exists(fileOf(version, analyst, script));
    }

    void keepOnly(Collection<DataVersion> versions) {
        try {
            OrphanedFiles.delete(folder, versions.stream().map(this::folderOf).collect(Collectors.toSet()));
        } catch (IOException e) {
            LOG.warn("Could not yet forget the jobs of versions that are gone: {}", e.toString());
        }
    }

    private Path folderOf(DataVersion held) {
        return folder.resolve(held.name());
    }

    private Path fileOf(DataVersion held, AnalystId analyst, JobScript script) {
        return folderOf(held).resolve(Sha256.hex(script.name() + " " + analyst));
    }
}
