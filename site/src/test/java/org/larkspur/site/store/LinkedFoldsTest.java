package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.larkspur.site.store.Borrowers.BUREAU;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.RowSource;
import org.larkspur.testing.KnownIssue;

class LinkedFoldsTest {
    private static final DatasetName PHONES = new DatasetName("phones");
    private static final int ROWS = 300;

    /** As in a private match, the bureau is told other names for those whom it lacks. South is linked with the phones alone. */
    @Test
    void aLendersFoldsDoNotDependOnWhoElseIsInTheJob(@TempDir Path root) throws IOException {
        RowSource people = Borrowers.rows(IntStream.range(0, 1000), person -> person * 37 % 1009);
        try (SiteStore store = SiteStore.open(settings(root, false), Map.of(BUREAU, people, PHONES, people))) {
            link(store, BUREAU, "north", ROWS, row -> BorrowerHash.ofKey(row % 3 == 0 ? -row - 1 : row));
            link(store, PHONES, "north", ROWS, BorrowerHash::ofKey);
            link(store, PHONES, "south", ROWS, row -> BorrowerHash.ofKey(ROWS + row));

            assertThat(northsFolds(store, new SiteId("north"), new SiteId("south")))
                    .containsExactly(northsFolds(store, new SiteId("north")));
        }
    }

    /** The first list is as a range of format 7 has it, with no pseudonym for a stranger. */
    @Test
    @KnownIssue(
            value = "ST20: going back to an export that was linked before the upgrade is refused",
            symptom = "TOO_FEW_ROWS")
    void aRangeThatAnEarlierFormatLinkedCanBeLinkedAgain(@TempDir Path root) throws IOException {
        RowSource people = Borrowers.rows(IntStream.range(0, 9000), person -> person * 37 % 1009);
        try (SiteStore store = SiteStore.open(settings(root, true), Map.of(BUREAU, people))) {
            link(store, BUREAU, "north", 3000, row -> row % 9 == 0 ? BorrowerHash.UNNAMED : BorrowerHash.ofKey(row));
            IntFunction<BorrowerHash> named = row -> BorrowerHash.ofKey(row % 9 == 0 ? -row - 1 : row);
            link(store, BUREAU, "north", 6000, named);

            assertThatNoException().isThrownBy(() -> link(store, BUREAU, "north", 3000, named));
        }
    }

    private static double[] northsFolds(SiteStore store, SiteId... lenders) {
        try (Pin pin = store.pin(store.current().versionAmong(Set.of(lenders), Map.of()))
                .orElseThrow()) {
            Snapshot seen = pin.snapshot();
            Table hashes =
                    seen.keyHashes().get(seen.tables().get(PHONES).holding().keys());
            return Arrays.copyOf(hashes.block(0).toArray(ValueLayout.JAVA_DOUBLE), ROWS);
        }
    }

    private static void link(
            SiteStore partner, DatasetName dataset, String lender, int rows, IntFunction<BorrowerHash> people)
            throws IOException {
        DataVersion version = new DataVersion("v" + rows);
        partner.linking()
                .link(
                        dataset,
                        new People.Lent(
                                new SiteId(lender), new DatasetName("loans"), version, new KeyDigest(0, rows), ""),
                        RowSource.of(BorrowerHash.CELLS, sink -> {
                            double[] cells = new double[BorrowerHash.CELLS];
                            for (int position = 0; position < rows; position++) {
                                people.apply(position).writeTo(cells, 0);
                                sink.accept(position, cells, 0);
                            }
                        }),
                        new LenderVersions(List.of(version)));
    }

    private static StoreSettings settings(Path root, boolean needsApprovals) throws IOException {
        StoreSettings plain = new Disks(root).settings(Duration.ZERO);
        return new StoreSettings(
                plain.site(),
                plain.folder(),
                plain.archiveFolder(),
                plain.keyDigestSecret(),
                plain.siteSecret(),
                plain.threshold(),
                plain.grace(),
                List.of(),
                () -> needsApprovals,
                "",
                true,
                _ -> true);
    }
}
