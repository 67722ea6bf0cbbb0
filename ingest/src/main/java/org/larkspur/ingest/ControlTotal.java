package org.larkspur.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * How many rows an export has, as the system that it came from reports it. No look at the file can tell a subtotal from a loan, or
 * a second export from a second part, but either gives another count.
 *
 * @param headers how many header lines the figure may include
 * @param origin what states it, for an error's message
 */
public record ControlTotal(long rows, long headers, String origin) {
    /** Of a file beside the export that holds nothing but the number. */
    static final String SUFFIX = ".rows";

    private static final int MOST_BYTES = 256;

    /** The end of an error's message. */
    static final String ADVICE = "write the number of rows that the source system reports in <dataset>" + SUFFIX;

    /**
     * All that are stated for a source, each of which must hold.
     *
     * @throws ImportException if a manifest does not fit the parts
     */
    public static List<ControlTotal> of(Path source, Format format) throws IOException {
        List<ControlTotal> totals = new ArrayList<>();
        Path file = fileOf(source);
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            totals.add(new ControlTotal(numberIn(file), 0, DataFiles.name(file)));
        }
        if (format.rows() != null) {
            totals.add(new ControlTotal(format.rows(), 0, "\"rows\" in " + SourceFiles.nameOf(source) + Format.SUFFIX));
        }
        totals.addAll(Manifests.check(source));
        return totals;
    }

    /** The refusal of sources that have none. */
    public static ImportException missing(List<Path> sources) {
        return new ImportException(
                "a site takes an export only with its number of rows, which shows a subtotal, a copy or a lost part. Write that number, and nothing else, in %s. Take it from the source system, as by SELECT count(*), and not from the export's lines"
                        .formatted(sources.stream()
                                .map(source -> fileOf(source).toString())
                                .collect(Collectors.joining(" and in "))));
    }

    static Path fileOf(Path source) {
        return source.resolveSibling(SourceFiles.nameOf(source) + SUFFIX);
    }

    private static long numberIn(Path file) throws IOException {
        if (Files.isRegularFile(file) && Files.size(file) <= MOST_BYTES) {
            try (BufferedReader text = TextFile.open(file, Format.NONE)) {
                String number = text.readAllAsString().strip();
                if (number.matches("\\d{1,18}")) {
                    return Long.parseLong(number);
                }
            } catch (CharacterCodingException _) {
                // Then it holds no number either.
            }
        }
        throw new ImportException(DataFiles.name(file)
                + " must hold the number of rows in plain digits, such as 20250, and nothing else");
    }

    void require(long read) throws ImportException {
        if (read != rows && read != rows - headers) {
            throw new ImportException(
                    String.format(
                            Locale.ROOT,
                            "it has %,d rows, but %s says %,d. %s. Or the number may be another export's",
                            read,
                            origin,
                            rows,
                            read > rows
                                    ? "Look for a line of totals or a heading, and for a part that is there twice"
                                    : "Look for a part that is missing or cut short. The header, a last line of totals and a line of empty cells are no rows"));
        }
    }
}
