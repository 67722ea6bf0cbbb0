package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.JsonFile;

/**
 * Verifies one copy of a boundary log and its archive from their files alone, whether or not the site is running.
 * Without an anchor it cannot see lines cut from the end since the last orderly stop, nor a chain that was forged anew
 * from some line on.
 */
public final class Audit {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MAX_PROBLEMS = 100;
    private static final int REREADS = 20;
    private static final Duration REREAD_AFTER = Duration.ofMillis(10);

    private final LogFolder folder;
    /** The log comes first, so that a segment which is archived during the audit is found in one or the other. */
    private final List<Path> places;

    private final Anchors anchors;
    private final Consumer<String> scripts;
    private final Receipts receipts = new Receipts();
    private final OptIns optIns = new OptIns();
    private final List<AuditFindings.Problem> problems = new ArrayList<>();
    /** Heads that the chain must still pass through, by who vouches for them. */
    private final Map<String, LogHead> awaited = new LinkedHashMap<>();

    private long problemCount;
    private String site = "";
    private LogHead head = LogHead.START;

    private Audit(Path folder, Optional<Path> archive, Anchors anchors, Consumer<String> scripts) {
        this.scripts = scripts;
        this.folder = new LogFolder(folder);
        this.places = Stream.concat(Stream.of(folder), archive.stream()).toList();
        this.anchors = anchors;
    }

    public static AuditFindings of(Path folder, Anchors anchors) throws IOException {
        return of(folder, Optional.empty(), anchors);
    }

    public static AuditFindings of(Path folder, Optional<Path> archive, Anchors anchors) throws IOException {
        return of(folder, archive, anchors, _ -> {});
    }

    /** @param scripts is shown the text of each script that the log holds, perhaps more than once */
    public static AuditFindings of(Path folder, Optional<Path> archive, Anchors anchors, Consumer<String> scripts)
            throws IOException {
        return new Audit(folder, archive, anchors, scripts).run();
    }

    private AuditFindings run() throws IOException {
        readSeal();
        Set<String> segments = new TreeSet<>();
        for (Path place : places) {
            // An archive need not exist before its first segment. If it should have some, the chain shows that.
            boolean absentArchive = !place.equals(folder.path()) && Files.notExists(place);
            for (Path file : absentArchive ? List.<Path>of() : new LogFolder(place).files()) {
                segments.add(file.getFileName().toString().replaceFirst("\\.gz$", ""));
            }
        }
        if (segments.isEmpty()) {
            report(folder.path().toString(), "there is no boundary log here");
        }
        segments.forEach(this::readSegment);
        Optional<LogHead> anchor = anchors.of(site);
        if (anchors.given() && anchor.isEmpty()) {
            report("the anchor", "it has no entry for this log's site");
        } else if (site.isEmpty()) {
            anchor.ifPresent(point -> await("the anchor", point));
        }
        awaited.forEach((source, point) ->
                report(source, "it vouches for line " + point.seq() + ", which the log has lost or changed"));
        return receipts.findings(site, head, anchor.map(LogHead::seq).orElse(0L), problemCount, problems);
    }

    private void readSeal() {
        if (Files.exists(folder.seal())) {
            try {
                await("the seal", JsonFile.read(folder.seal(), LogHead.class));
            } catch (IOException e) {
                report("the seal", "it cannot be read");
            }
        }
    }

    private void await(String source, LogHead point) {
        if (!point.equals(LogHead.START)) {
            awaited.put(source, point);
        }
    }

    private void readSegment(String name) {
        byte[] content = new byte[0];
        for (Path place : places) {
            for (Path file : List.of(place.resolve(name), place.resolve(name + LogFolder.GZIP))) {
                byte[] copy = contentOf(file);
                if (LogFolder.startsWith(copy, content)) {
                    content = copy;
                } else if (!LogFolder.startsWith(content, copy)) {
                    report(file.toString(), "it differs from another copy of that segment");
                }
            }
        }
        List<byte[]> lines = LogFolder.split(content);
        for (int i = 0; i < lines.size(); i++) {
            readLine(lines.get(i), name + ", line " + (i + 1));
        }
        if (endsInMidLine(content)) {
            report(name, "it ends in the middle of a line");
        }
    }

    private byte[] contentOf(Path file) {
        try {
            byte[] content = LogFolder.read(file);
            for (int i = 0; i < REREADS && endsInMidLine(content); i++) {
                LockSupport.parkNanos(REREAD_AFTER.toNanos()); // A running site may be writing that line just now.
                content = LogFolder.read(file);
            }
            return content;
        } catch (NoSuchFileException elsewhere) {
            return new byte[0];
        } catch (IOException e) {
            report(file.toString(), "it cannot be read: " + e.getMessage());
            return new byte[0];
        }
    }

    /** Goes on from each line as it stands, so that one fault is reported where it is and not at every later line. */
    private void readLine(byte[] bytes, String place) {
        JsonNode json = parse(bytes);
        Optional<Line> line = Line.read(bytes);
        if (line.isEmpty() || !json.isObject()) {
            report(place, "it is not as the site wrote it");
        } else if (json.path("what").asText().equals(RecordedLoss.WHAT)) {
            report(
                    place,
                    "lines are lost, so more may have left than the log says. The operator recorded that at %s: %s"
                            .formatted(
                                    json.path("time").asText(),
                                    json.path("reason").asText()));
        } else if (head.seq() == 0 && line.get().head().seq() > 1) {
            report(place, "the lines before it are missing; if they are archived, give --archive");
        } else if (line.get().head().seq() != head.seq() + 1) {
            report(
                    place,
                    "it is number %d, where %d was due"
                            .formatted(line.get().head().seq(), head.seq() + 1));
        } else if (!line.get().follows(head)) {
            report(place, "the line before it is not the one that it followed");
        }
        head = line.map(Line::head).orElseGet(() -> new LogHead(head.seq() + 1, Sha256.hex(bytes)));
        if (json.isObject()) {
            optIns.breach(json).or(() -> LineRules.breach(json)).ifPresent(breach -> report(place, breach));
            receipts.add(json);
            if (json.has("script_text")) {
                scripts.accept(json.get("script_text").asText());
            }
            if (site.isEmpty()) {
                site = json.path("site").asText();
                anchors.of(site).ifPresent(anchor -> await("the anchor", anchor));
            }
        }
        awaited.values().removeIf(head::equals);
    }

    private static JsonNode parse(byte[] bytes) {
        try {
            return JSON.readTree(bytes);
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }

    private static boolean endsInMidLine(byte[] content) {
        return content.length > 0 && content[content.length - 1] != '\n';
    }

    private void report(String place, String what) {
        if (problemCount++ < MAX_PROBLEMS) {
            problems.add(new AuditFindings.Problem(place, what));
        }
    }
}
