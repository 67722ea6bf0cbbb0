package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link VersionRecord} in three files: the list and the history on the mark disk, and a copy on the state disk. Of those that
 * are sound, the one that has served the highest number counts. The list leaves out the tables of versions that are gone. Beside each copy of the
 * boundary log, one more file has only the latest publication's number, version and rows. The files are believed only at a start.
 */
public final class VersionFiles {
    private static final Logger LOG = LoggerFactory.getLogger(VersionFiles.class);

    /** Of the whole store. In format 8 a version's name counts erasures, which an earlier release would undo. It reads 6 and 7 as they are. */
    public static final int FORMAT = 8;

    public static final String LIST = "publications.json";
    public static final String HISTORY = "history.json";
    private static final String WITNESS = "last-publication.json";

    private final Path list;
    private final Path history;
    private final Path stateCopy;
    private final List<Path> witnesses;
    private final boolean wasOnStateDisk;
    private final Set<Path> unwritable = new HashSet<>();
    private final List<NumberedVersion> seen = new ArrayList<>();
    private final List<VersionRecord> rivals = new ArrayList<>();
    private volatile VersionRecord record;

    VersionFiles(StoreSettings settings) throws IOException {
        list = settings.archiveFolder().resolve(LIST);
        history = settings.archiveFolder().resolve(HISTORY);
        stateCopy = TableDirectory.recordIn(settings.folder());
        witnesses = settings.logFolders().stream()
                .map(folder -> folder.resolve(WITNESS))
                .toList();

        List<VersionRecord> sound = read(List.of(list, history), VersionRecord.class);
        boolean onMarkDisk = !sound.isEmpty();
        wasOnStateDisk = sound.addAll(read(List.of(stateCopy), VersionRecord.class));
        record = merged(sound);
        for (VersionRecord copy : sound) {
            seen.add(copy.served());
        }
        seen.addAll(read(witnesses, NumberedVersion.class));
        // A start without the mark disk leaves an import of source_dir on the others, which nobody published.
        seen.removeIf(publication -> onMarkDisk && publication.number() == 1);
        sound.stream()
                .filter(copy -> seen.contains(copy.served()) && !record.follows(copy.served()))
                .forEach(rivals::add);
        sound.forEach(copy -> seen.addAll(copy.missed()));
    }

    /** Whether any of the three files is sound, and of this format. */
    public static boolean areIn(StoreSettings settings) throws IOException {
        return !new VersionFiles(settings).record.equals(VersionRecord.EMPTY);
    }

    /** Numbers the last of these publications 1, in one write. */
    public static void create(Path archiveFolder, List<Publication> publications, List<Publication.Part> tables)
            throws IOException {
        NumberedVersion first = new NumberedVersion(1, publications.getLast().version(), Map.of());
        List<String> earlier = publications.reversed().stream()
                .skip(1)
                .map(old -> old.version().name())
                .toList();
        Durable.write(
                archiveFolder.resolve(HISTORY),
                CheckedJson.encode(new VersionRecord(
                        first, earlier, List.of(), List.of(), publications, tables, List.of(), List.of(), Map.of())));
    }

    public static void requireKnownFormat(Path file, int format) throws IOException {
        if (format > FORMAT) {
            throw new IOException("%s has format %d, and this release knows none beyond %d. Start the later release"
                    .formatted(file, format, FORMAT));
        }
    }

    VersionRecord record() {
        return record;
    }

    /** If not, that disk may have tables of a later publication than any of the files showed at the start. */
    boolean wasOnStateDisk() {
        return wasOnStateDisk;
    }

    /** The publications that any of the files showed at the start. */
    List<NumberedVersion> seen() {
        return seen;
    }

    /** Saves each list that has served a publication which the one that counts lacks, before it is overwritten. */
    void setRivalsAside() throws IOException {
        for (VersionRecord rival : rivals) {
            Path aside = list.resolveSibling(
                    "set-aside-%s.json".formatted(rival.served().version()));
            Durable.write(aside, CheckedJson.encode(rival));
            LOG.error(
                    "The site's disks have published different rows. The list with {} is kept as {}",
                    rival.served().describe(),
                    aside);
        }
    }

    /** For a site that starts anew. The files stay as they are until it has published. */
    void forget() {
        record = VersionRecord.EMPTY;
    }

    /**
     * Puts a new publication in all three files, or else takes it out of them again and throws. If even that fails, the next start
     * would serve it, so it stands.
     */
    void publish(VersionRecord next) throws IOException {
        // The state disk comes first, since at a site that starts anew it may have a higher number.
        List<Path> files = List.of(stateCopy, list, history);
        List<Path> written = new ArrayList<>();
        try {
            Durable.createFolder(stateCopy.getParent());
            for (Path file : files) {
                written.add(file);
                write(file, next);
            }
        } catch (IOException e) {
            if (record.publications().isEmpty()) {
                throw e;
            }
            written.forEach(this::mend);
            if (written.stream().noneMatch(file -> holds(file, contentOf(file, next)))) {
                throw e;
            }
            LOG.warn(
                    "Version {} stands, though not every disk has it yet: {}",
                    next.latest().version(),
                    e.toString());
        }
        record = next;
        mend(stateCopy);
        witnesses.forEach(this::mend);
    }

    /** For a change that publishes no rows. Only the list must take it, so that a full state disk can still be cleared. */
    void update(VersionRecord next) throws IOException {
        write(list, next);
        record = next;
        mend();
        witnesses.forEach(this::mend);
    }

    /** Writes again each copy that is lost, old or damaged. */
    void mend() {
        Stream.concat(Stream.of(list, history, stateCopy), List.copyOf(unwritable).stream())
                .distinct()
                .forEach(this::mend);
    }

    private boolean mend(Path file) {
        try {
            write(file, record);
            unwritable.remove(file);
            return true;
        } catch (IOException e) {
            if (unwritable.add(file)) {
                LOG.warn("{} cannot be brought up to date for now: {}", file, e.toString());
            }
            return false;
        }
    }

    private void write(Path file, VersionRecord value) throws IOException {
        byte[] content = contentOf(file, value);
        if (!holds(file, content)) {
            Durable.write(file, content);
        }
    }

    private byte[] contentOf(Path file, VersionRecord value) {
        if (witnesses.contains(file)) {
            return CheckedJson.encode(value.missed().stream().findAny().orElse(value.latest()));
        }
        return CheckedJson.encode(file.equals(list) ? value.withTables(List.of()) : value);
    }

    private static boolean holds(Path file, byte[] content) {
        try {
            return Arrays.equals(Files.readAllBytes(file), content);
        } catch (IOException _) {
            return false;
        }
    }

    private static <T> List<T> read(List<Path> files, Class<T> type) throws IOException {
        List<T> sound = new ArrayList<>();
        for (Path file : files) {
            CheckedJson.read(file, type).ifPresent(sound::add);
        }
        return sound;
    }

    private static VersionRecord merged(List<VersionRecord> copies) {
        VersionRecord newest = newest(copies);
        VersionRecord whole =
                newest(copies.stream().filter(copy -> !copy.tables().isEmpty()).toList());
        VersionRecord merged = newest.withTables(whole.tables());
        if (!whole.latest().equals(newest.latest())) {
            for (Publication publication : newest.publications()) {
                merged = merged.remembering(publication);
            }
        }
        return merged;
    }

    /** Folders that were taken in while the site was behind have used up numbers, but count only among copies that are otherwise level. */
    private static VersionRecord newest(List<VersionRecord> copies) {
        Predicate<VersionRecord> missesNoOther = copy -> copy.missed().stream()
                .noneMatch(
                        lost -> copies.stream().anyMatch(other -> other.missed().isEmpty() && other.follows(lost)));
        return copies.stream()
                .max(Comparator.comparing(missesNoOther::test)
                        .thenComparingLong(copy -> copy.served().number())
                        .thenComparingLong(copy -> copy.latest().number()))
                .orElse(VersionRecord.EMPTY);
    }
}
