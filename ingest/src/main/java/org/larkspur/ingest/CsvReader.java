package org.larkspur.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** A file of delimited text with a header line. Each line below it is a row, or is known to be none, or stops the import. */
final class CsvReader extends FormatReader {
    /** What a database's command line adds: (200 rows affected), (200 rows) or 200 rows selected. */
    private static final Pattern ROW_COUNT =
            Pattern.compile("(?=\\(|.* selected)\\(?(\\d{1,18}) row(?:s|\\(s\\))?(?: affected| selected)?[.)]");

    /** The whole numbers that a float is sure to have held exactly. */
    private static final BigDecimal EXACT_FLOATS = BigDecimal.valueOf(1L << 53);

    private final Path file;
    private final CsvLayout layout;
    private final List<String> header;

    CsvReader(Path file, Format given, ColumnNames names) throws IOException {
        this.file = file;
        TextFile.requireStatedEncoding(file, given);
        this.layout = CsvLayout.of(file, given, names);
        this.header = names.match(layout.header());
        if (header.size() == 1 && given.separator() != null && header.getFirst().matches(".*[,;\\t|].*")) {
            throw new ImportException("its cells are not separated by '%s', as before. If that has changed, %s"
                    .formatted(given.separator(), Format.advice("separator", "the new one")));
        }
    }

    @Override
    List<String> header() {
        return header;
    }

    @Override
    Format format() {
        return layout.format();
    }

    @Override
    boolean isSeparatedByCommas() {
        return header.size() > 1 && format().between() == ',';
    }

    @Override
    boolean hasTitle() {
        return layout.titled();
    }

    @Override
    boolean hasNulls() {
        return false;
    }

    @Override
    Column.Kind storedKind(String column) {
        return Column.Kind.TEXT;
    }

    @Override
    void read(List<Field> fields, RowSource.Sink sink) throws IOException {
        new Pass(fields, sink).run();
    }

    private static final class Line {
        final List<String> texts;
        final long lines;

        /** Null if they are left to be decoded in the line's turn, when it is known to be a row and has its number. */
        final double[] cells;

        Line(List<String> texts, long lines, double[] cells) {
            this.texts = texts;
            this.lines = lines;
            this.cells = cells;
        }
    }

    /** One reading of the file. It sends each row once it has seen the next, since the last may be a line of totals. */
    private final class Pass {
        private final List<Field> fields;
        private final RowSource.Sink sink;
        private final int[] positions;
        private final int[] unnamed;
        private final int keyAt = header.indexOf(RowSource.KEY);
        private final LabelledLines labelled;
        private long rows;
        private long statedRows = -1;

        Pass(List<Field> fields, RowSource.Sink sink) {
            this.fields = fields;
            this.sink = sink;
            this.positions =
                    fields.stream().map(Field::name).mapToInt(header::indexOf).toArray();
            this.unnamed = IntStream.range(1, header.size())
                    .filter(at -> header.get(at).isBlank())
                    .toArray();
            this.labelled = new LabelledLines(header, fields, format().rows() != null);
        }

        /** What can be done for a line without those above it. It reads no field of this, whose counts change with every row. */
        private CsvLines.Preparation<Line> preparation() {
            Decoder[] decoders = fields.stream().map(Field::decoder).toArray(Decoder[]::new);
            int[] where = positions;
            int width = header.size();
            boolean observed = Field.allObserve(fields);
            return (texts, lines) ->
                    new Line(texts, lines, observed || texts.size() != width ? null : decoded(decoders, where, texts));
        }

        void run() throws IOException {
            Line held = new Line(List.of(), 1, null);
            long line = layout.linesAbove() + 1L;
            long heldLine = 0;
            try (BufferedReader text = TextFile.open(file, format())) {
                for (int above = 0; above < layout.linesAbove(); above++) {
                    text.readLine();
                }
                Reader table = header.size() == 1 ? new OneColumnText(text, format()) : text;
                try (CsvLines<Line> lines = new CsvLines<>(table, format(), CsvLines.PIECE_CHARACTERS, preparation())) {
                    Line names = lines.next().orElse(held);
                    requireNoSwallowedRows(names.texts, line);
                    line += names.lines;
                    for (Optional<Line> found = lines.next(); found.isPresent(); found = lines.next()) {
                        Line next = found.get();
                        if (next.lines > 1) {
                            requireNoSwallowedRows(next.texts, line);
                        }
                        if (isRow(next.texts, heldLine == 0) && !repeatsHeader(next.texts, held.texts)) {
                            if (heldLine > 0) {
                                send(held, heldLine, false);
                            }
                            held = next;
                            heldLine = line;
                        }
                        line += next.lines;
                    }
                }
                if (table instanceof OneColumnText column && statedRows < 0) {
                    column.requireClearEnd(line);
                }
            } catch (IOException e) {
                throw TextFile.explained(e, format(), line);
            }
            if (heldLine > 0) {
                send(held, heldLine, true);
            }
            labelled.requirePlainEnd();
            if (statedRows >= 0 && statedRows != rows) {
                throw new ImportException(
                        "its last lines say that it has %d rows, but it has %d".formatted(statedRows, rows));
            }
        }

        /** In a file of one column, an empty line is a missing cell. */
        private boolean isRow(List<String> texts, boolean first) {
            String lead = texts.getFirst();
            if (lead.isBlank()) {
                return header.size() == 1 ? statedRows < 0 : CsvLayout.filled(texts) > 0;
            } else if (texts.size() == 1 || texts.get(1).isEmpty()) {
                Matcher count = lead.contains(" row") ? ROW_COUNT.matcher(lead) : null;
                if (count != null && count.matches() && CsvLayout.filled(texts) == 1) {
                    statedRows = Long.parseLong(count.group(1));
                    return false;
                } else if (statedRows >= 0 && lead.startsWith("Completion time:")) {
                    return false;
                }
            }
            return !(first && lead.startsWith("--") && texts.stream().allMatch(text -> text.matches("[-+]+")));
        }

        /** As where parts were joined into one file. Unless it is unlike the row above, it may be a row itself. */
        private boolean repeatsHeader(List<String> texts, List<String> above) {
            List<String> names = layout.header();
            return texts.getFirst().endsWith(names.getFirst())
                    && texts.size() == names.size()
                    && texts.subList(1, names.size()).equals(names.subList(1, names.size()))
                    && Spelling.of(texts.getFirst()).equals(Spelling.of(names.getFirst()))
                    && (keyAt >= 0
                            || (above.stream().anyMatch(KindTally::isValue)
                                    && names.stream().noneMatch(KindTally::isValue)));
        }

        private void send(Line row, long line, boolean last) throws IOException {
            List<String> texts = row.texts;
            requireWidth(texts, line);
            if (last && labelled.isTotal(texts, numbersOf(texts), hasKey(texts))) {
                return;
            }
            labelled.add(texts, row.cells == null ? numbersOf(texts) : row.cells, line, last);
            double[] cells = row.cells == null ? new double[positions.length] : row.cells;
            for (int i = 0; row.cells == null && i < cells.length; i++) {
                cells[i] = decode(fields.get(i), texts.get(positions[i]), "line", line);
            }
            sink.accept(keyAt < 0 ? RowSource.FIRST_ROW_NUMBER + rows : key(texts.get(keyAt), line), cells, 0);
            rows++;
        }

        private boolean hasKey(List<String> texts) {
            return keyAt >= 0 && KindTally.isValue(texts.get(keyAt));
        }

        private double[] numbersOf(List<String> texts) {
            double[] cells = new double[positions.length];
            for (int i = 0; i < cells.length; i++) {
                try {
                    Field field = fields.get(i);
                    cells[i] = field.kind() == Column.Kind.NUMBER
                            ? field.decoder().decode(texts.get(positions[i]).strip())
                            : Double.NaN;
                } catch (BadCell _) {
                    cells[i] = Double.NaN;
                }
            }
            return cells;
        }

        private void requireWidth(List<String> texts, long line) throws ImportException {
            if (texts.size() != header.size()) {
                String problem = texts.size() > header.size()
                        ? " goes on past the last column, '" + header.getLast() + "'"
                        : " ends before column '" + header.get(texts.size()) + "'";
                String others = "\"header_line\" to the header's line, or \"row_names\" to true for R's row names,";
                String advice =
                        ". Give every column a name, or " + Format.advice("separator", "the right one, " + others);
                throw new ImportException("line " + line + problem + (rows == 0 ? advice : ""));
            }
            for (int at : unnamed) {
                if (!texts.get(at).isBlank()) {
                    throw new ImportException("column " + (at + 1) + " has no name, but has a value in line " + line);
                }
            }
        }
    }

    /** Null if a cell cannot be read. */
    private static double[] decoded(Decoder[] decoders, int[] positions, List<String> texts) {
        double[] cells = new double[positions.length];
        try {
            for (int i = 0; i < cells.length; i++) {
                cells[i] = decoders[i].decode(texts.get(positions[i]).strip());
            }
            return cells;
        } catch (BadCell _) {
            return null;
        }
    }

    /** Two stray quotes make one cell of all that lies between them. Its lines then have the separators of whole rows. */
    private void requireNoSwallowedRows(List<String> texts, long line) throws ImportException {
        char separator = format().between();
        for (int column = 0; column < texts.size() && !Boolean.TRUE.equals(format().multiline()); column++) {
            List<String> lines = texts.get(column).lines().toList();
            int likeRows = 0;
            for (int at = 0; at < lines.size(); at++) {
                int outside = (at == 0 ? column : 0) + (at == lines.size() - 1 ? texts.size() - 1 - column : 0);
                long inside =
                        lines.get(at).chars().filter(next -> next == separator).count();
                likeRows += outside + inside == header.size() - 1 ? 1 : 0;
            }
            if (lines.size() > 1 && 2 * likeRows > lines.size()) {
                throw new ImportException(
                        "a quote in line %d makes one cell of what look like %d rows. Correct it or, if that is meant, %s"
                                .formatted(line, lines.size(), Format.advice("multiline", "true")));
            }
        }
    }

    private long key(String text, long line) throws ImportException {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException _) {
            try {
                return wholeKey(text).orElseThrow(() -> new BadCell("is not a 64-bit integer", ""));
            } catch (BadCell e) {
                throw e.at(RowSource.KEY, "line " + line);
            }
        }
    }

    /** R writes 1e+05, and pandas 99900.0. A spreadsheet's 1.23457E+11 has lost its last digits. */
    private Optional<Long> wholeKey(String text) throws BadCell {
        WrittenNumber number = WrittenNumber.of(Spelling.of(text)).orElse(null);
        if (number == null || !number.unit().isEmpty() || !(number.fits('.') || number.fits(','))) {
            return Optional.empty();
        }
        char mark = number.markGiven(decimalOfIdentifiers());
        BigDecimal key = number.exact(mark);
        boolean exact = key.stripTrailingZeros().scale() <= 0
                && key.abs().compareTo(EXACT_FLOATS) < 0
                && !(number.exponent().startsWith("E+") && key.scale() < 0);
        return exact ? Optional.of(key.longValueExact()) : Optional.empty();
    }
}
