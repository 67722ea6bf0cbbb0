package org.larkspur.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which files hold a table, by their names or their first bytes, and which of those can be read. */
final class DataFiles {
    /** What a dataset's name is followed by. */
    static final Pattern SUFFIX =
            Pattern.compile("(?i)\\.((snappy\\.|zstd\\.|gz\\.)?parquet|(csv|tsv|psv|txt)(\\.gz)?)$");

    static final String TABLES = "csv|tsv|psv|parquet|parq|pq|xls[xmb]?|ods|feather|arrow|orc|avro|sas7bdat|xpt|dta|sav"
            + "|jsonl|ndjson|sqlite3?|duckdb|mdb|accdb|dbf|rds|rda|rdata|pkl|h5|np[yz]";
    private static final Pattern DATA = Pattern.compile("(?i).*\\.(" + TABLES + "|gz|bz2|xz|zst|zip|7z|rar|tar|tgz)");

    /** Notes, programs and logs, whose lines may have commas as regularly as a table's. */
    private static final Pattern NO_DATA = Pattern.compile(
            "(?i)(readme|sha\\d*sums|md5sums).*|licen[cs]e(\\.txt)?|.*manifest(\\.json)?|.*\\.(crc|md|sql|py|r|dml|sas|sh|log|ya?ml|toml|html?|md5|sha\\d*|(schema|rare|format)\\.json)");

    /** Warehouses name their parts like 000000_0, or 0001_part_00.gz. */
    private static final Pattern BARE_PART = Pattern.compile("[^.]*\\d[^.]*(\\.gz)?");

    /** Hadoop's own files, such as _SUCCESS. Snowflake's _NULL_ is a partition, and has rows. */
    private static final Pattern MARKER = Pattern.compile("(?!_NULL_$)_[^=]*|.*_\\$folder\\$");

    /** The log of such a table says which of its files still count. */
    private static final List<String> TABLE_LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");

    private static final Pattern JSON_RECORDS = Pattern.compile("\\s*\\[\\s*\\{|\\{.*\\}\\R\\{");
    private static final Pattern NUMBERS_IN_COLUMNS = Pattern.compile("\\s*[-+]?\\d[\\d.,eE+-]*(\\s.*)?");
    static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final int HEAD_BYTES = 1 << 18;

    private DataFiles() {}

    static boolean isParquet(Path file) throws IOException {
        return name(file).toLowerCase(Locale.ROOT).endsWith(".parquet") || TextFile.startsWith(file, "PAR1");
    }

    /** A file that ends in .txt may as well hold notes. */
    static boolean isReadable(Path file) throws IOException {
        return SUFFIX.matcher(name(file)).find()
                && (!name(file).toLowerCase(Locale.ROOT).endsWith(".txt")
                        || !Files.isRegularFile(file)
                        || isDelimited(head(file)));
    }

    static boolean isNamedAsData(String name) {
        return DATA.matcher(name).matches();
    }

    /** Of a path or a URL. A name without an ending, such as 0001_part_00, counts only in a URL, since a date is one too. */
    static boolean isNamedAsPart(String path) {
        String name = path.substring(path.lastIndexOf('/') + 1);
        return !NO_DATA.matcher(name).matches()
                && (SUFFIX.matcher(name).find()
                        || (path.contains("://") && BARE_PART.matcher(name).matches()));
    }

    /** Whether a file, or any file in a folder, seems to hold a table in whatever form. */
    static boolean holdsData(Path entry) throws IOException {
        for (Path file : Files.isDirectory(entry) ? filesIn(entry) : List.of(entry)) {
            if (isNamedAsData(name(file))
                    || (Files.isRegularFile(file) && Files.isReadable(file) && isTable(head(file)))) {
                return true;
            }
        }
        return false;
    }

    /** @throws ImportException unless every file of the folder can be read as a part of one table */
    static List<Path> partsIn(Path folder) throws IOException {
        for (String log : TABLE_LOGS) {
            if (Files.exists(folder.resolve(log))) {
                throw new ImportException(
                        "it has a " + log + ", so not all its files may be current. Export the table as plain Parquet");
            }
        }
        if (Files.exists(folder.resolve("_temporary"))) {
            throw new ImportException("it has a folder _temporary, so its export has not finished");
        }
        for (Path file : visibleIn(folder)) {
            if (isMarker(folder.relativize(file)) && isNamedAsData(name(file))) {
                throw new ImportException(
                                "it would be passed over, as names that begin with _ are. Rename it, or move it away")
                        .in(folder.relativize(file));
            }
        }
        List<Path> files = filesIn(folder);
        for (Path file : files) {
            if (!Files.isRegularFile(file)
                    || !(SUFFIX.matcher(name(file)).find()
                            || BARE_PART.matcher(name(file)).matches())) {
                throw new ImportException(
                                "it would be passed over, since it is neither Parquet nor delimited text. Convert it, or move it away")
                        .in(folder.relativize(file));
            }
        }
        PartNames.requireSideBySide(
                folder, files.stream().map(folder::relativize).toList());
        CommitMarkers.requireCurrent(folder, visibleIn(folder));
        return files;
    }

    /** A name without its ending, such as .csv.gz. */
    static String stem(String name) {
        return SUFFIX.matcher(name).replaceFirst("");
    }

    /** At any depth, in order, and without markers, notes and checksums. */
    static List<Path> filesIn(Path folder) throws IOException {
        return visibleIn(folder).stream()
                .filter(file -> !isMarker(folder.relativize(file))
                        && !NO_DATA.matcher(name(file)).matches())
                .toList();
    }

    static List<Path> visibleIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
            return entries.filter(entry -> !Files.isDirectory(entry)
                            && namesOf(folder.relativize(entry)).noneMatch(name -> name.startsWith(".")))
                    .map(entry -> Map.entry(paddedNumbers(folder.relativize(entry)), entry))
                    .sorted(Map.Entry.<String, Path>comparingByKey().thenComparing(Map.Entry.comparingByValue()))
                    .map(Map.Entry::getValue)
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** So that part-2 comes before part-10. */
    private static String paddedNumbers(Path relative) {
        return DIGITS.matcher(relative.toString())
                .replaceAll(run -> "0".repeat(Math.max(0, 20 - run.group().length())) + run.group());
    }

    private static boolean isMarker(Path relative) {
        return namesOf(relative).anyMatch(MARKER.asMatchPredicate());
    }

    static Stream<String> foldersOf(Path relative) {
        return namesOf(relative).limit(relative.getNameCount() - 1L);
    }

    private static Stream<String> namesOf(Path relative) {
        return IntStream.range(0, relative.getNameCount())
                .mapToObj(depth -> relative.getName(depth).toString());
    }

    static String name(Path file) {
        return file.getFileName().toString();
    }

    /** Only ASCII matters here, so any encoding will do, and UTF-16 once its zeros are gone. Empty if the name rules out data. */
    private static String head(Path file) throws IOException {
        if (NO_DATA.matcher(name(file)).matches()) {
            return "";
        }
        try (InputStream bytes = Files.newInputStream(file)) {
            return new String(bytes.readNBytes(HEAD_BYTES), StandardCharsets.ISO_8859_1).replace("\0", "");
        }
    }

    private static boolean isTable(String head) {
        List<String> lines = head.lines().toList();
        return head.startsWith("PAR1")
                || head.startsWith("SQLite format")
                || JSON_RECORDS.matcher(head).lookingAt()
                || isDelimited(head)
                || (lines.size() > 20
                        && 10
                                        * lines.stream()
                                                .filter(NUMBERS_IN_COLUMNS.asMatchPredicate())
                                                .count()
                                > 9L * lines.size());
    }

    /** Nearly all its lines have one separator equally often: not at their end, as in code, nor before a word, as in prose. */
    private static boolean isDelimited(String head) {
        List<String> lines = head.replaceAll("\"[^\"\\n]*+\"|[,;] (?=\\p{L})", "")
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
        return lines.size() >= 3
                && !head.startsWith("{")
                && ",;\t|".chars().anyMatch(separator -> {
                    Map<Long, Long> widths = lines.stream()
                            .collect(Collectors.groupingBy(
                                    line -> line.chars()
                                            .limit(line.length() - 1L)
                                            .filter(next -> next == separator)
                                            .count(),
                                    Collectors.counting()));
                    long without = widths.getOrDefault(0L, 0L);
                    widths.remove(0L);
                    return 5 * without <= lines.size()
                            && widths.values().stream().anyMatch(count -> 2 * count > lines.size());
                });
    }
}
