package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.ATTEMPT;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;

class EvidenceMemoryTest {
    private static final int COLS = 400;

    @TempDir
    Path spill;

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 5000})
    void columnSumsAreChargedForAThresholdOfValuesInEachColumn(int threshold) {
        ScanConsumer sums = consumerOf(new Fragment.Sums(EVERYONE, RowExpr.source(LOANS, COLS)), threshold);

        assertThat(sums.sharedBytes() + sums.bytesPerAccumulator()).isGreaterThan(16L * threshold * COLS);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 5000})
    void exactSumsAreChargedForAThresholdOfValuesInEachCell(int threshold) {
        ScanConsumer sums = consumerOf(
                new Fragment.Sums(EVERYONE, RowExpr.source(LOANS, COLS).select(0, 1, 2, 3)), threshold);

        assertThat(sums.bytesPerAccumulator()).isGreaterThan(16L * threshold * 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500})
    void aFurtherThreadTakesNoMoreThanItIsChargedFor(int threshold) {
        ScanConsumer sums = consumerOf(new Fragment.Sums(EVERYONE, RowExpr.source(LOANS, COLS)), threshold);
        sums.newAccumulator();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        sums.newAccumulator();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(sums.bytesPerAccumulator());
    }

    private ScanConsumer consumerOf(Fragment fragment, int threshold) {
        List<ScanConsumer> submitted = new ArrayList<>();
        Scan never = new Scan() {
            @Override
            public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
                submitted.add(consumer);
                return new CompletableFuture<>();
            }

            @Override
            public void close() {}
        };
        KeptValues kept = new KeptValues(new RowMemory(1 << 20, 0, spill));
        Request request = new Request(
                ATTEMPT,
                new AnalystId("anyone"),
                MemoryTable.snapshot("v", Map.of(LOANS, table(100, COLS, (row, col) -> Math.sin(row + col)))),
                new Rules(threshold),
                kept,
                kept.newDrafts(),
                true);
        var _ = new PlainAggregates(never).evaluate(request, EVERYONE, List.of(fragment));
        return submitted.getFirst();
    }
}
