package org.larkspur.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * How a file of delimited text is laid out, as its first lines show.
 *
 * @param format with the separator and the escape, unless they are the usual ones
 * @param linesAbove the header: a title, or empty lines
 * @param titled whether any of those has text, which was taken for a title without the owner's word
 */
record CsvLayout(Format format, int linesAbove, boolean titled, List<String> header) {
    private static final int SAMPLE_LINES = 1000;
    private static final int SAMPLE_CHARACTERS = 1 << 20;
    private static final int MOST_TITLE_LINES = 30;

    private static final Pattern OTHER_SEPARATOR = Pattern.compile("[;\\t|]");
    /** DuckDB prefers the separator that gives the most columns, so it is not shown the commas of 1,5;2,5. */
    private static final Pattern DECIMAL_COMMA =
            Pattern.compile("(?m)(?<=^|[;\\t|])([^,;\\t|\\n]{0,24}\\d),(\\d[^,;\\t|\\n]{0,24})(?=$|[;\\t|])");
    /** Excel's way to name the separator. */
    private static final Pattern SEPARATOR_LINE = Pattern.compile("(?i)\"?sep=.\"?");

    static CsvLayout of(Path file, Format given, ColumnNames names) throws IOException {
        List<String> lines = firstLines(file, given);
        if (!lines.isEmpty() && lines.getFirst().indexOf('\0') >= 0) {
            // UTF-16 without a byte-order mark is valid UTF-8 too.
            throw TextFile.explained(new CharacterCodingException(), given, 1);
        }
        int above = given.headerLine() == null ? 0 : Math.min(given.headerLine() - 1, lines.size());
        Character separator = given.separator();
        if (!lines.isEmpty() && SEPARATOR_LINE.matcher(lines.getFirst()).matches()) {
            separator = lines.getFirst().charAt(lines.getFirst().indexOf('=') + 1);
            above = Math.max(above, 1);
        }
        while (above < lines.size() && lines.get(above).isBlank()) {
            above++;
        }
        if (above == lines.size()) {
            throw new ImportException("it is empty");
        }
        List<String> sample = lines.subList(above, lines.size());
        Format format = withEscape(
                sample, given.withLayout(separator == null ? separatorOf(sample, names) : separator, given.escape()));
        List<List<String>> rows = rowsOf(sample, format);
        if (rows.isEmpty()) {
            throw new ImportException("it is not CSV in line " + (above + 1) + ", where a quote is out of place");
        }
        int title = given.headerLine() == null ? titleRows(rows, names) : 0;
        for (List<String> row : rows.subList(0, title)) {
            above += (int) CsvLines.linesOf(row);
        }
        return new CsvLayout(
                format,
                above,
                rows.subList(0, title).stream().anyMatch(row -> filled(row) > 0),
                fitted(rows.get(title), rows.subList(title + 1, rows.size()), given));
    }

    private static List<String> firstLines(Path file, Format format) throws IOException {
        List<String> lines = new ArrayList<>();
        try (BufferedReader text = TextFile.open(file, format)) {
            long characters = 0;
            for (String line = text.readLine(); line != null; line = text.readLine()) {
                lines.add(line);
                characters += line.length();
                if (lines.size() >= SAMPLE_LINES
                        || (characters > SAMPLE_CHARACTERS && lines.size() > MOST_TITLE_LINES)) {
                    break;
                }
            }
        } catch (IOException e) {
            throw TextFile.explained(e, format, lines.size() + 1);
        }
        return lines;
    }

    /** Null for commas. Starting DuckDB takes most of a second, so it is asked only if another separator is likely. */
    private static Character separatorOf(List<String> lines, ColumnNames names) throws IOException {
        if (lines.stream().noneMatch(OTHER_SEPARATOR.asPredicate())) {
            return null;
        }
        List<List<String>> rows = rowsOf(lines, Format.NONE);
        if (!rows.isEmpty() && !OTHER_SEPARATOR.matcher(lines.getFirst()).find()) {
            int width = rows.getFirst().size();
            if (rows.getFirst().stream().anyMatch(names::isKnown)
                    || (width > 1 && rows.stream().allMatch(row -> row.size() == width || filled(row) == 0))) {
                return null;
            }
        }
        Path sample = Files.createTempFile("larkspur", ".csv");
        try (Connection connection = DuckDb.connect();
                Statement statement = connection.createStatement()) {
            Files.writeString(
                    sample,
                    DECIMAL_COMMA.matcher(String.join("\n", lines) + "\n").replaceAll("$1$2"));
            try (ResultSet dialect = statement.executeQuery("SELECT Delimiter FROM sniff_csv(" + DuckDb.literal(sample)
                    + ", null_padding = true, quote = '\"', all_varchar = true, comment = '')")) {
                char found = dialect.next() ? dialect.getString(1).charAt(0) : ',';
                return found == ',' ? null : found;
            }
        } catch (SQLException _) {
            throw new ImportException("its lines do not show what separates its cells. To say so, "
                    + Format.advice("separator", "one such as \";\""));
        } finally {
            Files.delete(sample);
        }
    }

    /** Read in the usual way, a quote after a backslash ends its cell too soon, and the parser stops there. */
    private static Format withEscape(List<String> lines, Format format) throws IOException {
        Format escaped = format.withLayout(format.separator(), '\\');
        return format.escape() == null
                        && lines.stream().anyMatch(line -> line.contains("\\\""))
                        && rowsOf(lines, escaped).size() > rowsOf(lines, format).size()
                ? escaped
                : format;
    }

    private static List<List<String>> rowsOf(List<String> lines, Format format) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        Reader text = TextFile.withPlainQuotes(Reader.of(String.join("\n", lines)), format);
        try (CsvParser parser = TextFile.parser(text, format.between())) {
            for (List<String> row = new ArrayList<>(); TextFile.next(parser, row); ) {
                rows.add(List.copyOf(row));
            }
        } catch (JsonProcessingException _) {
            // The sample may end within a quoted cell. Any other fault is reported when its line is read.
        }
        return rows;
    }

    /** The rows above the first that could name every column, if they have few cells, and none is the header itself. */
    private static int titleRows(List<List<String>> rows, ColumnNames names) {
        int width = usualWidth(rows);
        List<Integer> used = IntStream.range(1, width)
                .filter(column ->
                        2 * rows.stream().filter(row -> has(row, column)).count() >= rows.size())
                .boxed()
                .toList();
        for (int at = 0; at < Math.min(rows.size(), MOST_TITLE_LINES); at++) {
            List<String> row = rows.get(at);
            long known = row.stream().filter(names::isKnown).count();
            if (row.getFirst().startsWith("#") && row.size() != width) {
                continue;
            }
            boolean isCaption = filled(row) <= 2 && known == 0 && row.getFirst().endsWith(":");
            if (filled(row) > 0 && !isCaption && used.stream().allMatch(column -> has(row, column))) {
                boolean isHeader = known > 0 || row.stream().noneMatch(ColumnNames::isValue);
                return isHeader || rows.subList(0, at).stream().allMatch(above -> filled(above) == 0) ? at : 0;
            } else if (known > 1 || row.contains(RowSource.KEY)) {
                return at;
            } else if (filled(row) > Math.max(2, width / 2)) {
                break;
            }
        }
        return 0;
    }

    /** With or without empty cells at its end, as the rows have them, or with one for their names. */
    private static List<String> fitted(List<String> header, List<List<String>> rows, Format given)
            throws ImportException {
        int width = usualWidth(rows);
        List<String> fitted = new ArrayList<>(header);
        if (width == header.size() + 1) {
            List<List<String>> full = rows.stream()
                    .filter(row -> row.size() == width && filled(row) > 0)
                    .toList();
            if (Boolean.TRUE.equals(given.rowNames())) {
                fitted.addFirst("");
            } else if (given.rowNames() == null && mayBeginWithNames(header, full)) {
                throw new ImportException(
                        "its rows have one cell more than its header. Either they begin with row names, as R writes them, or they end with a separator. To say which, "
                                + Format.advice("row_names", "true or false"));
            }
        }
        while (width > 0 && fitted.size() > width && fitted.getLast().isEmpty()) {
            fitted.removeLast();
        }
        while (fitted.size() < width && rows.stream().noneMatch(row -> has(row, fitted.size()))) {
            fitted.add("");
        }
        return fitted;
    }

    /** R's row names all differ. A key would then stand one cell further right. */
    private static boolean mayBeginWithNames(List<String> header, List<List<String>> rows) {
        int key = header.indexOf(RowSource.KEY);
        return rows.stream().noneMatch(row -> has(row, header.size()))
                && identifies(rows, 0, ".+")
                && (key < 0 || identifies(rows, key + 1, "-?\\d+|[\\d.]+e\\+\\d+"));
    }

    private static boolean identifies(List<List<String>> rows, int column, String form) {
        return rows.stream()
                        .map(row -> row.get(column))
                        .filter(Pattern.compile(form).asMatchPredicate())
                        .distinct()
                        .count()
                == rows.size();
    }

    private static int usualWidth(List<List<String>> rows) {
        Map<Integer, Integer> counts = new TreeMap<>(Collections.reverseOrder());
        rows.stream().filter(row -> filled(row) > 0).forEach(row -> counts.merge(row.size(), 1, Integer::sum));
        return counts.isEmpty()
                ? 0
                : Collections.max(counts.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
    }

    private static boolean has(List<String> row, int column) {
        return column < row.size() && !row.get(column).isBlank();
    }

    static long filled(List<String> row) {
        return row.stream().filter(cell -> !cell.isBlank()).count();
    }
}
