package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

class CatalogLimitTest {
    @Test
    void aPublicationThatTakesAllTheSchemasPastTheLimitIsRefused(@TempDir Path root) throws IOException {
        try (SiteStore store = new Disks(root).open(withLevels(10_000))) {
            DataVersion before = store.current().version();

            assertThatThrownBy(() -> store.publish(Map.of(new DatasetName("homes"), withLevels(20_000))))
                    .isInstanceOf(ImportException.class)
                    .hasMessageContaining("'homes' takes the most");

            assertThat(store.current().version()).isEqualTo(before);
            assertThat(store.publish(Map.of(new DatasetName("homes"), withLevels(10_000))))
                    .isNotEqualTo(before);
        }
    }

    private static RowSource withLevels(int count) {
        List<String> levels =
                IntStream.range(0, count).mapToObj("%0100d"::formatted).toList();
        return new RowSource() {
            @Override
            public List<String> columns() {
                return List.of("postcode");
            }

            @Override
            public Schema schema() {
                return new Schema(List.of(new Column("postcode", Column.Kind.TEXT, levels)));
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int key = 0; key < 100; key++) {
                    sink.accept(key, new double[] {1}, 0);
                }
            }
        };
    }
}
