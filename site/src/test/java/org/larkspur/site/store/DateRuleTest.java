package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.PublishRequest.Mode;

class DateRuleTest {
    private static final LocalDate FEBRUARY = LocalDate.of(2025, 2, 28);
    private static final LocalDate MARCH = LocalDate.of(2025, 3, 31);

    private Disks disks;

    @BeforeEach
    void useFolder(@TempDir Path root) {
        disks = new Disks(root);
    }

    @Test
    void aDateBelongsToTheDatasetsOfItsFolderAndOutlastsTheStateDisk() throws IOException {
        try (SiteStore store = open()) {
            assertThat(dateOf(store, "loans")).isEmpty();
            assertThat(store.publish(asOf(FEBRUARY, disks.csv("february", "loans", 2)))
                            .summary())
                    .contains("as of 2025-02-28");
            store.publish(asOf(MARCH, disks.csv("march", "branches", 3)));
        }
        OrphanedFiles.delete(disks.state(), Set.of());

        try (SiteStore store = open()) {
            assertThat(dateOf(store, "loans")).contains(FEBRUARY);
            assertThat(dateOf(store, "branches")).contains(MARCH);
        }
    }

    @Test
    void theSameRowsTakeALaterDateAndKeepTheirVersion() throws IOException {
        try (SiteStore store = open()) {
            DataVersion first = store.publish(PublishRequest.dating(FEBRUARY)).version();

            assertThat(store.publish(asOf(MARCH, disks.csv("march", "loans", 1)))
                            .version())
                    .isEqualTo(first);
            assertThat(dateOf(store, "loans")).contains(MARCH);
        }
    }

    @Test
    void otherRowsWithoutADateDoNotTakeTheOldOne() throws IOException {
        try (SiteStore store = open()) {
            store.publish(PublishRequest.dating(MARCH));
            store.publish(disks.csv("again", "loans", 1));
            assertThat(dateOf(store, "loans")).contains(MARCH);

            store.publish(disks.csv("other", "loans", 2));
            assertThat(dateOf(store, "loans")).isEmpty();
        }
    }

    @Test
    void anEarlierDateIsRefusedUnlessItOnlyCorrectsTheLast() throws IOException {
        try (SiteStore store = open()) {
            DataVersion served = store.publish(PublishRequest.dating(MARCH)).version();

            assertThatThrownBy(() -> store.publish(asOf(FEBRUARY, disks.csv("old", "loans", 2))))
                    .hasMessageContaining("'loans' is already as of 2025-03-31, and 2025-02-28 is earlier");
            assertThat(store.current().version()).isEqualTo(served);
            assertThat(dateOf(store, "loans")).contains(MARCH);

            store.publish(PublishRequest.dating(FEBRUARY));
            assertThat(dateOf(store, "loans")).contains(FEBRUARY);
        }
    }

    @Test
    void aDryRunTellsTheSameAndLeavesNothingBehind() throws IOException {
        try (SiteStore store = open()) {
            Path next = disks.csv("march", "loans", 2);
            Snapshot served = store.current();
            List<Path> files = disks.files(disks.root());

            Published foreseen =
                    store.publish(new PublishRequest(Optional.of(next), Mode.REPLACE, Optional.of(MARCH), true));

            assertThat(store.current()).isSameAs(served);
            assertThat(dateOf(store, "loans")).isEmpty();
            assertThat(disks.files(disks.root())).isEqualTo(files);
            assertThat(store.publish(asOf(MARCH, next))).isEqualTo(foreseen);
        }
    }

    private SiteStore open() throws IOException {
        return SiteStore.open(disks.settings(Duration.ZERO), disks.csv("first", "loans", 1));
    }

    private static PublishRequest asOf(LocalDate day, Path folder) {
        return new PublishRequest(Optional.of(folder), Mode.REPLACE, Optional.of(day), false);
    }

    private static Optional<LocalDate> dateOf(SiteStore store, String dataset) {
        return store.freshnessOf(store.current().version())
                .getOrDefault(new DatasetName(dataset), Freshness.UNDATED)
                .asOf();
    }
}
