package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.boundary.LoggedJob;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.store.OrphanedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that each version served while it was current. An old version serves only those again, or analysts could subtract
 * one version from another at will. A version has a folder, each analyst's script and arguments a file, and each job a line.
 * A line is synced while the job's first step is on its way. One that cannot be written is kept until the disk has room.
 */
public final class ServedJobs {
    private static final Logger LOG = LoggerFactory.getLogger(ServedJobs.class);

    private static final int MOST_UNWRITTEN = 20_000;

    /** A file system merges the syncs that come at once, so a burst of jobs does not wait for one after another. */
    private static final Executor SYNCERS = Executors.newFixedThreadPool(
            8, Thread.ofPlatform().name("served-jobs").daemon().factory());

    /** @param id for a repeat, that of the job that it repeats */
    record Job(JobId id, List<SiteId> sites) {
        private String line() {
            return id + " " + Sha256.hex(sites.stream().sorted().toList().toString()) + "\n";
        }
    }

    private record Note(Path file, JobId job, String line) {}

    private final Path folder;
    /** Is there until a line cannot be written. A file can be deleted even from a full disk. */
    private final Path allWritten;

    private final Queue<Note> unwritten = new LinkedBlockingQueue<>(MOST_UNWRITTEN);
    private final AtomicBoolean retrying = new AtomicBoolean();
    private final Map<JobId, CompletableFuture<Void>> syncing = new ConcurrentHashMap<>();

    public ServedJobs(Path markFolder) {
        this.folder = markFolder.resolve("served-jobs");
        this.allWritten = markFolder.resolve("all-jobs-noted");
    }

    void note(DataVersion version, AnalystId analyst, JobScript script, Job job) {
        note(new Note(fileOf(version, analyst, script), job.id(), job.line()));
    }

    private void note(Note note) {
        try {
            write(note);
        } catch (IOException e) {
            LOG.warn(
                    unwritten.offer(note)
                            ? "job {}: it cannot be noted for now: {}"
                            : "job {}: it cannot be repeated after the next publication: {}",
                    note.job(),
                    e.toString());
            var _ = allWritten.toFile().delete();
        }
    }

    /** If its sites are not known, it is served again with any. */
    public void note(LoggedJob logged) {
        JobScript script = JobScript.knownBy(Optional.of(logged.script().lineage()));
        Job job = new Job(logged.id(), logged.sites().orElse(List.of()));
        if (!has(logged.version(), logged.analyst(), script, job)) {
            note(new Note(
                    fileOf(logged.version(), logged.analyst(), script),
                    job.id(),
                    logged.sites().isPresent() ? job.line() : lineWithoutSites(job.id())));
        }
    }

    /** For a site's start. If it stopped with lines unwritten, it finds their jobs in its boundary log. */
    void catchUp(Path logFolder, Collection<DataVersion> versions) throws IOException {
        if (Files.exists(allWritten)) {
            return;
        }
        LoggedJob.allIn(logFolder)
                .filter(job -> versions.contains(job.version()))
                .forEach(this::note);
        awaitSyncs();
        try {
            if (unwritten.isEmpty()) {
                Files.createFile(allWritten);
            }
        } catch (IOException e) {
            LOG.debug("The boundary log will be read again at the next start", e);
        }
    }

    private static String lineWithoutSites(JobId job) {
        return job + " *\n";
    }

    /** Tries again the lines that could not be written. Waits for no disk. */
    void retry() {
        if (!unwritten.isEmpty() && retrying.compareAndSet(false, true)) {
            SYNCERS.execute(() -> {
                try {
                    for (; !unwritten.isEmpty(); unwritten.remove()) {
                        write(unwritten.element());
                    }
                } catch (IOException e) {
                    LOG.debug("Jobs still cannot be noted", e);
                } finally {
                    retrying.set(false);
                }
            });
        }
    }

    private void write(Note note) throws IOException {
        Durable.createFolder(note.file().getParent());
        Files.writeString(note.file(), note.line(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        CompletableFuture<Void> synced = CompletableFuture.runAsync(() -> sync(note.file(), note.job()), SYNCERS);
        syncing.put(note.job(), synced);
        var _ = synced.whenComplete((_, _) -> syncing.remove(note.job(), synced));
    }

    /** Returns once the job's line, if it has one, would outlast a loss of power. */
    void awaitSync(JobId job) {
        Optional.ofNullable(syncing.get(job)).ifPresent(CompletableFuture::join);
    }

    /** Likewise for every job. */
    public void awaitSyncs() {
        syncing.values().forEach(CompletableFuture::join);
    }

    private void sync(Path file, JobId job) {
        try {
            Durable.sync(file);
            Durable.sync(file.getParent());
        } catch (IOException e) {
            LOG.warn("job {}: it may not be repeatable after a loss of power: {}", job, e.toString());
        }
    }

    boolean has(DataVersion version, AnalystId analyst, JobScript script, Job job) {
        try {
            String lines = Files.readString(fileOf(version, analyst, script), StandardCharsets.ISO_8859_1);
            return lines.contains(job.line()) || lines.contains(lineWithoutSites(job.id()));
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
