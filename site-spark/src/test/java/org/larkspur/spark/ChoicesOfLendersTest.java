package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Snapshot;
import org.larkspur.testing.KnownIssue;

/** A partner with two workers, whose rows are linked with those of five lenders. */
@Timeout(120)
class ChoicesOfLendersTest {
    private static final List<SiteId> LENDERS =
            Stream.of("a", "b", "c", "d", "e").map(SiteId::new).toList();
    private static final int ROWS_OF_EACH = Loans.ROWS / 5;

    private InProcessSite site;

    @BeforeEach
    void link(@TempDir Path root) throws IOException {
        site = new InProcessSite(root, 2);
        for (SiteId lender : LENDERS) {
            int first = ROWS_OF_EACH * LENDERS.indexOf(lender);
            DataVersion version = new DataVersion("of-" + lender);
            RowSource borrowers = RowSource.of(BorrowerHash.CELLS, sink -> {
                double[] cells = new double[BorrowerHash.CELLS];
                for (int row = 0; row < ROWS_OF_EACH; row++) {
                    BorrowerHash.ofKey(3L * (first + row)).writeTo(cells, 0);
                    sink.accept(row, cells, 0);
                }
            });
            People.Lent lent = new People.Lent(lender, Loans.NAME, version, new KeyDigest(0, first + 1L), "");
            site.store.linking().link(Loans.NAME, lent, borrowers, LenderVersions.only(version));
        }
        site.store.upkeep(0);
        site.pass(Duration.ZERO);
    }

    @AfterEach
    void close() {
        site.shutDown();
    }

    @Test
    @KnownIssue(value = "HA14: each choice of lenders leaves another copy at the workers", symptom = "copies after")
    void jobsThatLeaveOutALenderLeaveNoCopyBehind() throws IOException {
        try (Pin ofALongJob = site.store.pinCurrent()) {
            sumOver(ofALongJob.snapshot(), "long");
            site.pass(Duration.ofMinutes(1));
            List<Path> before = site.copiesAt(0);

            for (SiteId out : LENDERS) {
                Set<SiteId> others =
                        LENDERS.stream().filter(lender -> !lender.equals(out)).collect(Collectors.toSet());
                try (Pin pin = site.store
                        .pin(ofALongJob.snapshot().versionAmong(others, Map.of()))
                        .orElseThrow()) {
                    sumOver(pin.snapshot(), "without-" + out);
                }
            }
            site.pass(Duration.ofMinutes(1));

            assertThat(site.copiesAt(0).size())
                    .as("copies after five such jobs")
                    .isLessThanOrEqualTo(before.size());
        }
    }

    private void sumOver(Snapshot snapshot, String job) {
        RowExpr column = RowExpr.source(
                        Loans.NAME, snapshot.tables().get(Loans.NAME).cols())
                .select(1);
        Work work = new Work(List.of(new Fragment.Sums(Loans.ALL, column)), Set.of());
        List<Verdict> verdicts = site.sharded
                .evaluate(InProcessSite.attempt(job), new AnalystId("ada"), snapshot, 50, work)
                .join();
        assertThat(verdicts.getFirst().answer()).isInstanceOf(Cells.class);
        site.sharded.discard(InProcessSite.attempt(job));
    }
}
