package org.larkspur.site.migration;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;

/** A file of commas, with a header line. */
final class OldCsv implements OldSource {
    private static final CsvFactory CSV =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final Path file;
    private final List<String> header;
    private final Schema schema;
    private final List<ToDoubleFunction<String>> decoders;

    OldCsv(Path file, OldSchema agreed, OldRules rules) throws ImportException {
        this.file = file;
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            this.header = next(parser, true);
        } catch (IOException _) {
            throw new ImportException("its header cannot be read");
        }
        this.schema = agreed.fit(header);
        this.decoders = schema.columns().stream()
                .map(column -> OldCells.of(column, agreed.rareOf(column), false, rules))
                .toList();
    }

    @Override
    public List<String> header() {
        return header;
    }

    @Override
    public Schema schema() {
        return schema;
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        int[] positions = columns().stream().mapToInt(header::indexOf).toArray();
        int keyAt = header.indexOf(KEY);
        double[] cells = new double[positions.length];
        try (CsvParser parser = CSV.createParser(file.toFile())) {
            next(parser, true);
            for (long number = FIRST_ROW_NUMBER; ; number++) {
                // In a file of one column, an empty line is a missing cell.
                List<String> texts = next(parser, header.size() > 1);
                if (texts.size() != header.size()) {
                    return;
                }
                Arrays.setAll(cells, i -> decoders.get(i).applyAsDouble(texts.get(positions[i])));
                sink.accept(keyAt < 0 ? number : Long.parseLong(texts.get(keyAt)), cells, 0);
            }
        } catch (NumberFormatException _) {
            throw new ImportException("a key is no integer").in(file);
        }
    }

    /** Empty at the end of the file. */
    private List<String> next(CsvParser parser, boolean skipsBlank) throws ImportException {
        List<String> texts = new ArrayList<>();
        try {
            do {
                texts.clear();
                boolean found = parser.nextToken() == JsonToken.START_ARRAY;
                while (found && parser.nextToken() == JsonToken.VALUE_STRING) {
                    texts.add(parser.getText());
                }
            } while (skipsBlank && texts.equals(List.of("")));
        } catch (IOException _) {
            throw new ImportException("it is damaged").in(file);
        }
        return texts;
    }
}
