package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the archived segments again, one at a time, to find those that are lost or damaged. One that an archive has lost is copied from another.
 * No file is ever replaced. What lies before an archive's first segment is not its concern, so that old years can be deleted. For one thread.
 */
final class ArchiveScrub {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrub.class);
    private static final Pattern NAME = Pattern.compile("(\\d{18})\\.jsonl(\\.gz)?");

    private final List<LogArchive> archives;
    private final NavigableMap<Long, String> problems = new TreeMap<>();
    private long lastChecked;

    ArchiveScrub(List<LogArchive> archives) {
        this.archives = archives;
    }

    /** The first that has been found, and not yet seen to be mended. */
    Optional<String> problem() {
        return problems.values().stream().findFirst();
    }

    /** Checks the next segment before that line, and the first with a problem. */
    void checkNext(long firstInLog) throws IOException {
        Map<LogArchive, NavigableMap<Long, Path>> files = new LinkedHashMap<>();
        NavigableSet<Long> all = new TreeSet<>(List.of(firstInLog));
        for (LogArchive archive : archives) {
            files.put(archive, segmentsOf(archive));
            all.addAll(files.get(archive).headMap(firstInLog).keySet());
        }
        problems.keySet().retainAll(all.headSet(firstInLog));
        if (!problems.isEmpty()) {
            check(problems.firstKey(), all.higher(problems.firstKey()), files);
        }
        if (all.size() > 1) {
            lastChecked = Optional.ofNullable(all.headSet(firstInLog, false).higher(lastChecked))
                    .orElse(all.first());
            check(lastChecked, all.higher(lastChecked), files);
        }
    }

    private void check(long firstSeq, long next, Map<LogArchive, NavigableMap<Long, Path>> files) throws IOException {
        problems.remove(firstSeq);
        byte[] sound = {};
        List<LogArchive> lacking = new ArrayList<>();
        for (LogArchive archive : archives) {
            Path file = files.get(archive).get(firstSeq);
            if (file != null) {
                try {
                    byte[] content = LogFolder.read(file);
                    sound = content.length > sound.length ? content : sound;
                } catch (IOException e) {
                    problems.put(
                            firstSeq,
                            "%s cannot be read (%s). Move it away, and it is copied from any other archive"
                                    .formatted(file, e));
                }
            } else if (files.get(archive).lowerKey(firstSeq) != null) {
                lacking.add(archive);
            }
        }
        long end = KeptSegments.endOf(sound);
        if (end < next && !RecordedLoss.beginsSeries(next)) {
            problems.putIfAbsent(
                    firstSeq,
                    "lines %d to %d are in no archive. Put them back from a backup"
                            .formatted(Math.max(end, firstSeq), next - 1));
        }
        if (end > firstSeq) {
            for (LogArchive archive : lacking) {
                archive.store(firstSeq, sound);
                LOG.warn(
                        "{} was lost, and has been copied from another archive",
                        archive.folder().compressedFile(firstSeq));
            }
        }
    }

    private static NavigableMap<Long, Path> segmentsOf(LogArchive archive) throws IOException {
        NavigableMap<Long, Path> segments = new TreeMap<>();
        for (Path file : archive.folder().files()) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.put(Long.parseLong(name.group(1)), file);
            }
        }
        return segments;
    }
}
