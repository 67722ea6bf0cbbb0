package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;

/** Twenty columns need 50 new rows, and forty need 90. */
class FurtherColumnsTest {
    private static final DatasetName BUREAU = new DatasetName("bureau");

    @TempDir
    Path root;

    private boolean needsApprovals = true;
    private int threshold = 50;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void columnsThatTheLatestNewRowsAreTooFewForWaitForMoreRows(int dropped) throws IOException {
        try (SiteStore store = open()) {
            store.publish(Map.of(Disks.LOANS, table("x", 20, dropped, 380)));
            Snapshot before = store.current();

            for (Map<DatasetName, RowSource> wider : List.of(
                    Map.of(BUREAU, table("b", 20, dropped, 380)), Map.of(Disks.LOANS, table("x", 40, dropped, 380)))) {
                assertThat(store.publish(wider)).isEqualTo(before.version());
                assertThat(store.publish(PublishRequest.dating(LocalDate.EPOCH)).summary())
                        .contains(
                                "'loans' has %d of the".formatted(80 + dropped),
                                "new rows that its further columns need");
            }
            assertThat(store.current()).isSameAs(before);

            store.publish(Map.of(Disks.LOANS, table("x", 20, dropped, 470), BUREAU, table("b", 20, dropped, 470)));
            assertThat(store.current().tables()).hasSize(2);
        }
    }

    @Test
    void columnsNeedNoNewRowsIfTheLatestAreEnoughOrThereAreNone() throws IOException {
        try (SiteStore store = open()) {
            store.publish(Map.of(Disks.LOANS, table("x", 25, 0, 300)));
            store.publish(Map.of(Disks.LOANS, table("x", 25, 0, 390)));
            store.publish(Map.of(BUREAU, table("b", 15, 0, 390)));
            store.publish(Map.of(new DatasetName("others"), table("c", 40, 1000, 1300)));

            assertThat(store.current().tables()).hasSize(3);
        }
    }

    @Test
    void aDatasetThatIsDeniedAlreadyHoldsUpNoOther() throws IOException {
        try (SiteStore store = open()) {
            store.publish(Map.of(Disks.LOANS, table("x", 20, 0, 380)));
            threshold = 100;
            store.publish(Map.of(BUREAU, table("b", 20, 0, 380)));

            assertThat(store.current().tables()).hasSize(2);
        }
    }

    @Test
    void aSiteThatAdmitsAnyScriptHoldsNothingBack() throws IOException {
        needsApprovals = false;
        try (SiteStore store = open()) {
            store.publish(Map.of(Disks.LOANS, table("x", 20, 0, 380)));
            store.publish(Map.of(BUREAU, table("b", 20, 0, 380)));

            assertThat(store.current().tables()).hasSize(2);
        }
    }

    private SiteStore open() throws IOException {
        StoreSettings open = new Disks(root).settings(Duration.ZERO);
        StoreSettings settings = new StoreSettings(
                open.site(),
                open.folder(),
                open.archiveFolder(),
                open.keyDigestSecret(),
                open.siteSecret(),
                () -> threshold,
                Duration.ZERO,
                List.of(),
                () -> needsApprovals,
                "",
                true);
        return SiteStore.open(settings, Map.of(Disks.LOANS, table("x", 20, 0, 300)));
    }

    private static RowSource table(String prefix, int columns, int firstKey, int endKey) {
        List<String> names =
                IntStream.range(0, columns).mapToObj(col -> prefix + col).toList();
        return new RowSource() {
            @Override
            public List<String> columns() {
                return names;
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int key = firstKey; key < endKey; key++) {
                    double row = key + 1;
                    sink.accept(
                            key,
                            names.stream()
                                    .mapToDouble(name -> Math.sin(row * name.hashCode()))
                                    .toArray(),
                            0);
                }
            }
        };
    }
}
