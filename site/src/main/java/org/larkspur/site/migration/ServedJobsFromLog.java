package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.site.boundary.LoggedJob;
import org.larkspur.site.gateway.ServedJobs;

/**
 * Notes the jobs that a site served before it kept such notes, so that they can be repeated after a publication. Their lines in
 * the boundary log name a script but no sites, and come before all that do.
 */
public final class ServedJobsFromLog {
    private ServedJobsFromLog() {}

    /** It may be run again. */
    public static void run(Path logFolder, Path markFolder, List<Path> archives) throws IOException {
        ServedJobs served = new ServedJobs(markFolder);
        for (Path folder : Stream.concat(archives.stream().filter(Files::isReadable), Stream.of(logFolder))
                .toList()) {
            served.noteAll(
                    LoggedJob.allIn(folder, 0).takeWhile(job -> job.sites().isEmpty()));
        }
    }
}
