package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;

/** Releases and logs for tests. */
final class Logs {
    static final SiteId SITE = new SiteId("lender-01");

    private Logs() {}

    static Purpose purpose(String analyst, String job, long step) {
        return new Purpose(
                new AnalystId(analyst), new Stamp(new AttemptId(new JobId(job), 1), step, 1), new DataVersion("v1"));
    }

    static Release aggregate(String analyst, String job, long step) {
        byte[] payload = ("step " + step).getBytes(StandardCharsets.UTF_8);
        return Release.aggregate(
                "coordinator-1",
                purpose(analyst, job, step),
                Lineage.of("f").build(),
                400,
                OptionalLong.of(50 + step),
                payload);
    }

    static void append(BoundaryLog log, int lines) {
        for (int i = 0; i < lines; i++) {
            log.append(List.of(aggregate("ada", "job-1", log.head().seq()))).join();
        }
    }

    static String text(Path folder) throws IOException {
        StringBuilder text = new StringBuilder();
        for (Path file : new LogFolder(folder).files()) {
            text.append(Files.readString(file));
        }
        return text.toString();
    }
}
