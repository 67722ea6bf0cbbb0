package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.boundary.BoundaryLog;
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
    private static final int MOST_LINES_TO_READ_AGAIN = 50_000;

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
    /** Names a line of the boundary log, up to which all jobs are noted. */
    private final Path position;

    private long notedUpTo;
    private volatile boolean hasDroppedANote;

    private final Queue<Note> unwritten = new LinkedBlockingQueue<>(MOST_UNWRITTEN);
    private final AtomicBoolean retrying = new AtomicBoolean();
    private final Map<JobId, CompletableFuture<Void>> syncing = new ConcurrentHashMap<>();

    public ServedJobs(Path markFolder) {
        this.folder = markFolder.resolve("served-jobs");
        this.position = markFolder.resolve("served-jobs-up-to");
    }

    void note(DataVersion version, AnalystId analyst, JobScript script, Job job) {
        note(new Note(fileOf(version, analyst, script), job.id(), job.line()));
    }

    private void note(Note note) {
        try {
            write(note);
        } catch (IOException e) {
            boolean kept = unwritten.offer(note);
            if (!kept) {
                hasDroppedANote = true;
            }
            LOG.warn(
                    kept
                            ? "job {}: it cannot be noted for now: {}"
                            : "job {}: it cannot be repeated after the next publication: {}",
                    note.job(),
                    e.toString());
        }
    }

    /** Notes those that have no line yet. A job whose sites are not known is served again with any. */
    public void noteAll(Stream<LoggedJob> jobs) {
        Map<Path, Set<String>> present = new HashMap<>();
        jobs.forEach(job -> {
            Path file = fileOf(
                    job.version(),
                    job.analyst(),
                    JobScript.knownBy(Optional.of(job.script().lineage())));
            String line =
                    job.sites().map(sites -> new Job(job.id(), sites).line()).orElse(lineWithoutSites(job.id()));
            if (present.computeIfAbsent(
                            file, _ -> new HashSet<>(textOf(file).lines().toList()))
                    .add(line.strip())) {
                note(new Note(file, job.id(), line));
            }
        });
        awaitSyncs();
    }

    /** For a site's start. Its disk may have been full, or been replaced by an older or an empty one. */
    void catchUp(BoundaryLog log, Collection<DataVersion> versions) throws IOException {
        String stored = textOf(position);
        notedUpTo = stored.matches("\\d{1,18}")
                        && Long.parseLong(stored) <= log.head().seq()
                ? Long.parseLong(stored)
                : 0;
        noteAll(LoggedJob.allIn(log.folder(), notedUpTo)
                .filter(job -> versions.contains(job.version().whole())));
    }

    /** Now and then spares the next start the log up to this line. A job is noted before it is logged. Waits for no disk. */
    void logHasReached(long seq) {
        if (seq - notedUpTo >= MOST_LINES_TO_READ_AGAIN && unwritten.isEmpty() && !hasDroppedANote) {
            notedUpTo = seq;
            SYNCERS.execute(() -> {
                awaitSyncs();
                try {
                    Durable.write(position, Long.toString(seq).getBytes(StandardCharsets.US_ASCII));
                } catch (IOException e) {
                    LOG.debug("The next start will read more of the boundary log", e);
                }
            });
        }
    }

    /** Empty if it cannot be read. */
    private static String textOf(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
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
    private void awaitSyncs() {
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
        String lines = textOf(fileOf(version, analyst, script));
        return lines.contains(job.line()) || lines.contains(lineWithoutSites(job.id()));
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
        return folder.resolve(held.whole().name());
    }

    private Path fileOf(DataVersion held, AnalystId analyst, JobScript script) {
        return folderOf(held)
                .resolve(Sha256.hex(
                        script.name() + " " + analyst + (held.narrowing().isEmpty() ? "" : " " + held.narrowing())));
    }
}
