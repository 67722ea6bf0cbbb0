package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.testing.KnownIssue;

/** Two declared columns, with a good and a bad loan for each pair of their segments. In a month every segment gains 120 loans, and loses 120. */
class ManySegmentsTest {
    @TempDir
    Path root;

    @Test
    void aMonthIsServedInAHundredSegmentsOfEach() throws IOException {
        assertServesAMonth(100);
    }

    @Test
    @KnownIssue(value = "ST3: beyond 131,072 kinds of row no view by a segment is served", symptom = "0 of 50")
    void andIn250OfEach() throws IOException {
        assertServesAMonth(250);
    }

    private void assertServesAMonth(int segments) throws IOException {
        SortedMap<Long, double[]> book = new TreeMap<>();
        try (RollingSite site = new RollingSite(new Disks(root), 50)) {
            site.yearCuts =
                    IntStream.range(1, segments).asDoubleStream().boxed().toList();
            site.sexCuts = site.yearCuts;
            add(book, 2 * segments * segments, segments);
            site.start(book);
            add(book, 120 * segments, segments);
            book.headMap(120L * segments).clear();
            site.publish(book);

            assertThat(site.state()).contains("by year: serving", "by sex: serving");
        }
    }

    private static void add(SortedMap<Long, double[]> book, int rows, int segments) {
        Random random = new Random(book.size());
        for (int row = 0; row < rows; row++) {
            int year = row % segments;
            int sex = (row + row / segments) % segments;
            int bad = (row / segments + row / (segments * segments)) % 2;
            book.put((long) book.size(), new double[] {random.nextInt(1_000_000), year, sex, bad});
        }
    }
}
