package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.rows.RowExpr;

/** The workers must have the next pass in hand while the gateway adds up the last. */
@Timeout(60)
class BusyWorkersTest {
    private static final int DESCENTS = 10;

    @Test
    void aWholePathLeavesBeforeTheLastIsBack(@TempDir Path root) throws IOException, InterruptedException {
        InProcessSite site = new InProcessSite(root, 2);
        try {
            site.pause(0);
            for (int descent = 1; descent <= DESCENTS; descent++) {
                var _ = site.start(site.sharded, "job-" + descent, wholePath(0.001 * descent));
            }
            // No batch ever ends, so none of these has waited for another.
            while (site.jobs.get() < 2) {
                Thread.sleep(10);
            }
            assertThat(site.jobs.get()).isBetween(2, DESCENTS - 1);
        } finally {
            site.shutDown();
        }
    }

    private static Fragment wholePath(double direction) {
        RowExpr design = RowExpr.concat(Collections.nCopies(27, Loans.ordinary()));
        Matrix mixing = Matrix.row(
                IntStream.range(0, 300).mapToDouble(point -> 0.001 * point).toArray());
        return new Fragment.LogisticPath(
                Loans.ALL,
                design,
                Loans.column(Loans.EVEN),
                RowExpr.ONE,
                RowExpr.constant(0),
                new PathPoints(Matrix.filled(design.cols(), 1, direction), Optional.of(mixing)),
                new PathTerms(true, true, 16, 0x1p-46, 0.9));
    }
}
