package org.larkspur.site.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.gateway.ServedJobs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes the jobs that a site served before it kept such notes, so that they can be repeated after a publication. Their lines in
 * the boundary log name a script but no sites, and come before all that do.
 */
public final class ServedJobsFromLog {
    private static final Logger LOG = LoggerFactory.getLogger(ServedJobsFromLog.class);

    private ServedJobsFromLog() {}

    /** It may be run again. A segment that cannot be read costs only the repeats of its jobs, and so does not stop the site. */
    public static void run(Path logFolder, Path markFolder) throws IOException {
        List<Path> segments;
        try (Stream<Path> files = Files.list(logFolder)) {
            segments = files.filter(file -> file.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList();
        }
        ServedJobs served = new ServedJobs(markFolder);
        for (Path segment : segments) {
            try {
                if (!noteJobsOf(segment, served)) {
                    break;
                }
            } catch (IOException | IllegalArgumentException e) {
                LOG.warn("Jobs in {} may not be repeatable after the next publication: {}", segment, e.toString());
            }
        }
        served.awaitSyncs();
    }

    /** Returns whether the next segment may have such jobs too. */
    private static boolean noteJobsOf(Path segment, ServedJobs served) throws IOException {
        try (BufferedReader lines = Files.newBufferedReader(segment)) {
            for (String text = lines.readLine(); text != null; text = lines.readLine()) {
                if (!text.contains(",\"script\":\"")) {
                    continue;
                }
                JsonNode line = JsonFile.parse(text.getBytes(StandardCharsets.UTF_8), JsonNode.class);
                if (line.has("sites")) {
                    return false;
                }
                SortedMap<String, String> args = new TreeMap<>();
                line.path("args")
                        .properties()
                        .forEach(arg -> args.put(arg.getKey(), arg.getValue().asText()));
                served.noteWithoutSites(
                        new DataVersion(line.path("version").asText()),
                        new AnalystId(line.path("analyst").asText()),
                        new Subject(line.path("script").asText(), args),
                        new JobId(line.path("job").asText()));
            }
        }
        return true;
    }
}
