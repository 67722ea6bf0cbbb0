package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.site.boundary.LoggedJob;
import org.larkspur.site.gateway.ServedJobs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes the jobs that a site served before it kept such notes, so that they can be repeated after a publication. Their lines in
 * the boundary log name a script but no sites, and come before all that do.
 */
public final class ServedJobsFromLog {
    private static final Logger LOG = LoggerFactory.getLogger(ServedJobsFromLog.class);

    /** In the folder of marks, until every archive has been read. */
    private static final String ARCHIVES_UNREAD = "served-jobs-in-archives";

    private ServedJobsFromLog() {}

    /** It may be run again. The archives are left to {@link #readArchivesIfDue}. */
    public static void run(Path logFolder, Path markFolder) throws IOException {
        note(logFolder, markFolder);
        Durable.write(markFolder.resolve(ARCHIVES_UNREAD), new byte[0]);
    }

    /** For each start. It returns at once, since an archive that is missing or does not answer must stop nothing. */
    public static Thread readArchivesIfDue(List<Path> archives, Path markFolder) {
        return Thread.ofPlatform().name("served-jobs-in-archives").daemon().start(() -> {
            Path unread = markFolder.resolve(ARCHIVES_UNREAD);
            try {
                if (Files.exists(unread)) {
                    List<Path> mounted =
                            archives.stream().filter(Files::isReadable).toList();
                    for (Path archive : mounted) {
                        note(archive, markFolder);
                    }
                    if (mounted.equals(archives)) {
                        Files.delete(unread);
                    }
                }
            } catch (IOException e) {
                LOG.warn("Old jobs in the archives cannot be noted until the next start: {}", e.toString());
            }
        });
    }

    private static void note(Path segments, Path markFolder) throws IOException {
        new ServedJobs(markFolder)
                .noteAll(LoggedJob.allIn(segments, 0)
                        .takeWhile(job -> job.sites().isEmpty()));
    }
}
