package org.larkspur.site.source;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A CSV file with a header line. Nothing is guessed from a sample: every field must be a number, or missing. */
final class CsvSource implements RowSource {
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvParser.Feature.SKIP_EMPTY_LINES)
            .enable(CsvParser.Feature.TRIM_SPACES)
            .build();

    private final Path file;
    private final Header header;

    CsvSource(Path file) throws IOException, ImportException {
        this.file = file;
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            this.header = Header.of(names(parser));
        } catch (JsonProcessingException | CharConversionException e) {
            throw new ImportException("its first line is not CSV in UTF-8");
        }
    }

    @Override
    public List<String> columns() {
        return header.columns();
    }

    @Override
    public void sendTo(Sink sink) throws IOException, ImportException {
        double[] cells = new double[header.names().size() - 1];
        int keyIndex = header.keyIndex();
        long row = 1;
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            names(parser);
            for (; parser.nextToken() == JsonToken.START_ARRAY; row++) {
                sink.accept(readRow(parser, row, keyIndex, cells), cells, 0);
            }
        } catch (JsonProcessingException | CharConversionException e) {
            throw new ImportException("it is not CSV in UTF-8 at or after " + place(row));
        }
    }

    private static List<String> names(CsvParser parser) throws IOException, ImportException {
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            throw new ImportException("it is empty");
        }
        List<String> names = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            names.add(parser.getText());
        }
        return names;
    }

    private long readRow(CsvParser parser, long row, int keyIndex, double[] cells) throws IOException, ImportException {
        List<String> names = header.names();
        long key = 0;
        int field = 0;
        for (; parser.nextToken() == JsonToken.VALUE_STRING; field++) {
            if (field == names.size()) {
                throw new ImportException(place(row) + " goes on past the last column, '" + names.getLast() + "'");
            }
            try {
                if (field == keyIndex) {
                    key = Long.parseLong(parser.getText());
                } else {
                    cells[field < keyIndex ? field : field - 1] = number(parser.getText());
                }
            } catch (NumberFormatException e) {
                String expected = field == keyIndex ? "a 64-bit integer" : "a number";
                throw new ImportException(
                        "column '%s' is not %s in %s".formatted(names.get(field), expected, place(row)));
            }
        }
        if (field < names.size()) {
            throw new ImportException(place(row) + " ends before column '" + names.get(field) + "'");
        }
        return key;
    }

    private static double number(String text) {
        char last = text.isEmpty() ? ' ' : text.charAt(text.length() - 1);
        if ((last >= '0' && last <= '9') || last == '.') {
            return NumberInput.parseDouble(text, true);
        }
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "", "na", "nan", "-nan", "null" -> Double.NaN;
            case "true" -> 1;
            case "false" -> 0;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new NumberFormatException();
        };
    }

    private static String place(long row) {
        return "line " + (row + 1);
    }
}
