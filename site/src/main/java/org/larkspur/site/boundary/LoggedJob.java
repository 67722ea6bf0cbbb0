package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job that the site has served, as its first line in the boundary log has it.
 *
 * @param sites empty in the lines of releases that did not name them
 */
public record LoggedJob(
        JobId id, DataVersion version, AnalystId analyst, Subject script, Optional<List<SiteId>> sites) {
    private static final Logger LOG = LoggerFactory.getLogger(LoggedJob.class);

    /** Of a log or an archive, the oldest first, from the segment that has that line. A segment that cannot be read costs only the repeats of its jobs, and so does not stop the site. */
    public static Stream<LoggedJob> allIn(Path logFolder, long fromSeq) throws IOException {
        LogFolder folder = new LogFolder(logFolder);
        Path first = folder.file(
                Optional.ofNullable(folder.firstSeqs().floor(fromSeq)).orElse(0L));
        return folder.files().stream()
                .filter(segment -> segment.compareTo(first) >= 0)
                .flatMap(segment -> ofSegment(segment).stream());
    }

    private static List<LoggedJob> ofSegment(Path segment) {
        List<LoggedJob> jobs = new ArrayList<>();
        try {
            for (byte[] line : LogFolder.split(LogFolder.read(segment))) {
                if (new String(line, StandardCharsets.ISO_8859_1).contains(",\"script\":\"")) {
                    jobs.add(of(JsonFile.parse(line, JsonNode.class)));
                }
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Jobs in {} may not be repeatable after the next publication: {}", segment, e.toString());
        }
        return jobs;
    }

    private static LoggedJob of(JsonNode line) {
        SortedMap<String, String> args = new TreeMap<>();
        line.path("args")
                .properties()
                .forEach(arg -> args.put(arg.getKey(), arg.getValue().asText()));
        List<SiteId> sites = new ArrayList<>();
        line.path("sites").forEach(site -> sites.add(new SiteId(site.asText())));
        return new LoggedJob(
                new JobId(line.path("job").asText()),
                new DataVersion(line.path("version").asText()),
                new AnalystId(line.path("analyst").asText()),
                new Subject(line.path("script").asText(), args),
                Optional.of(sites).filter(_ -> line.has("sites")));
    }
}
