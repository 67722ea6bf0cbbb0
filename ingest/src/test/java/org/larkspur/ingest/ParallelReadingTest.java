package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are large enough to be read on several threads give what one thread would. */
class ParallelReadingTest {
    private static final int ROWS = 60_000;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(chars = {',', '\t', ' '})
    void textGivesTheSameLinesWhereverItIsCut(char separator) throws IOException {
        String between = "" + separator;
        List<String> parts = List.of(
                "a",
                "12",
                " ",
                "\t",
                "\n",
                "\r\n",
                "\r",
                between,
                between,
                "5\" disk",
                between + "\"x\ny\"" + between,
                between + " \"\"\"\r\n\"\"\" \n",
                "\n\"\"\n",
                "\"");
        Format format = Format.NONE.withLayout(separator, null);
        Random random = new Random(separator);
        for (int trial = 0; trial < 500; trial++) {
            String text = random.ints(25, 0, parts.size() - trial % 2)
                    .mapToObj(parts::get)
                    .collect(Collectors.joining());
            assertThat(linesOf(text, format, 1 + random.nextInt(9))).as(text).isEqualTo(linesOf(text, format, 1000));
        }
    }

    @Test
    void aLargeFileKeepsItsOrderInEitherFormat() throws Exception {
        Export text = Export.of(csv("0", "0"), SchemaFile.NONE);
        Export parquet = Export.of(parquet("0", "0"), SchemaFile.NONE);

        assertThat(parquet).isEqualTo(text);
        assertThat(List.copyOf(parquet.rows().keySet()))
                .isEqualTo(List.copyOf(text.rows().keySet()))
                .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
        assertThat(text.rows().get(59_999L)).containsExactly(59_999.0, 59_999.5, -59_999.0, 59_999.0);
    }

    @Test
    void theFirstBadCellIsNamedThoughALaterOneMayBeMetSooner() throws Exception {
        Path csv = csv("late", "early");
        Path parquet = parquet("late", "early");
        assertThatThrownBy(() -> Export.of(csv, SchemaFile.NONE))
                .hasMessageContaining("column 'd' is not a number in line 40002");
        assertThatThrownBy(() -> Export.of(parquet, SchemaFile.NONE))
                .hasMessageContaining("column 'd' is not a number in row 40001");
    }

    @Test
    void aShortDecimalIsTheDoubleThatJavaWouldParse() {
        Random random = new Random(1);
        for (int trial = 0; trial < 100_000; trial++) {
            String text = BigDecimal.valueOf(random.nextLong() >> random.nextInt(24, 64), random.nextInt(13))
                    .toPlainString();
            assertThat(Floats.shortDecimal(text)).isEqualTo(Double.parseDouble(text));
        }
        assertThat(1 / Floats.shortDecimal("-0.0")).isNegative();
        assertThat(List.of("", "-", ".", "-.", "1.2.3", "1..", "1-", "9007199254740993"))
                .allMatch(text -> Double.isNaN(Floats.shortDecimal(text)));
    }

    private Path csv(String inA, String inD) throws IOException {
        return Export.write(
                folder.resolve("loans.csv"),
                Export.lines(
                        "key,a,b,c,d",
                        ROWS,
                        i -> i + "," + (i == 40_200 ? inA : i) + "," + (i + 0.5) + "," + -i + ","
                                + (i == 40_000 ? inD : i)));
    }

    private Path parquet(String inA, String inD) throws Exception {
        String query = """
                SELECT i AS key, if(i = 40200, '%s', i::TEXT) AS a, i::DOUBLE + 0.5 AS b, -i AS c,
                    if(i = 40000, '%s', i::TEXT) AS d FROM range(%d) t(i)""";
        return Export.parquet(
                folder.resolve("loans.parquet"), query.formatted(inA, inD, ROWS), ", ROW_GROUP_SIZE 7000");
    }

    private static List<List<String>> linesOf(String text, Format format, int pieceCharacters) throws IOException {
        List<List<String>> found = new ArrayList<>();
        try (CsvLines<List<String>> lines = new CsvLines<>(
                Reader.of(text),
                format,
                pieceCharacters,
                (cells, count) -> List.of(count + " lines", cells.toString()))) {
            for (Optional<List<String>> line = lines.next(); line.isPresent(); line = lines.next()) {
                found.add(line.get());
            }
        } catch (JsonProcessingException _) {
            found.add(List.of("a quote is out of place"));
        }
        return found;
    }
}
