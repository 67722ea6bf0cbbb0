package org.larkspur.site.source;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.catalog.Column;

/** A CSV file with a header line. */
final class CsvReader extends FormatReader {
    private static final CsvFactory CSV =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final Path file;
    private final List<String> header;

    CsvReader(Path file) throws IOException {
        this.file = file;
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            this.header = new ArrayList<>();
            do {
                if (!next(parser, header)) {
                    throw new ImportException("it is empty");
                }
            } while (isBlank(header));
            if (header.size() == 1 && header.getFirst().matches(".*[;\\t|].*")) {
                throw new ImportException("its columns are not separated by commas");
            }
        } catch (JsonProcessingException | CharConversionException e) {
            throw new ImportException("its first line is not CSV in UTF-8");
        }
    }

    @Override
    List<String> header() {
        return header;
    }

    @Override
    Column.Kind storedKind(String column) {
        return Column.Kind.TEXT;
    }

    @Override
    void read(List<Field> fields, RowSource.Sink sink) throws IOException {
        int[] positions =
                fields.stream().map(Field::name).mapToInt(header::indexOf).toArray();
        int keyAt = header.indexOf(RowSource.KEY);
        double[] cells = new double[fields.size()];
        List<String> texts = new ArrayList<>();
        long line = 1;
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            for (long row = -1; next(parser, texts); line += linesOf(texts)) {
                // In a file of one column, an empty line is a missing cell.
                if ((isBlank(texts) && (row < 0 || header.size() > 1)) || row++ < 0) {
                    continue;
                }
                requireWidth(texts.size(), line);
                for (int i = 0; i < cells.length; i++) {
                    cells[i] = decode(fields.get(i), texts.get(positions[i]), "line", line);
                }
                sink.accept(keyAt < 0 ? RowSource.FIRST_ROW_NUMBER + row - 1 : key(texts.get(keyAt), line), cells, 0);
            }
        } catch (JsonProcessingException | CharConversionException e) {
            throw new ImportException("it is not CSV in UTF-8 at or after line " + line);
        }
    }

    private static boolean next(CsvParser parser, List<String> texts) throws IOException {
        texts.clear();
        boolean found = parser.nextToken() == JsonToken.START_ARRAY;
        while (found && parser.nextToken() == JsonToken.VALUE_STRING) {
            texts.add(parser.getText());
        }
        return found;
    }

    private static boolean isBlank(List<String> texts) {
        return texts.size() == 1 && texts.getFirst().isEmpty();
    }

    /** A quoted field may hold line breaks. */
    private static long linesOf(List<String> texts) {
        long lines = 1;
        for (String text : texts) {
            for (int at = text.indexOf('\n'); at >= 0; at = text.indexOf('\n', at + 1)) {
                lines++;
            }
        }
        return lines;
    }

    private void requireWidth(int width, long line) throws ImportException {
        if (width > header.size()) {
            throw new ImportException("line " + line + " goes on past the last column, '" + header.getLast() + "'");
        } else if (width < header.size()) {
            throw new ImportException("line " + line + " ends before column '" + header.get(width) + "'");
        }
    }

    private static long key(String text, long line) throws ImportException {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new ImportException("column 'key' is not a 64-bit integer in line " + line);
        }
    }
}
