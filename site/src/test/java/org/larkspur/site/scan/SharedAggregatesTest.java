package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;

class SharedAggregatesTest {
    private static final RowExpr X = RowExpr.source(LOANS, 20);

    private Lender lender;

    @BeforeEach
    void open(@TempDir Path spill) {
        lender =
                new Lender(Map.of(LOANS, table(30_000, 20, (row, col) -> col == 0 ? row : Math.sin(row + col))), spill);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    private List<CompletableFuture<List<Verdict>>> askedByTenJobs(Fragment... fragments) {
        return IntStream.range(0, 10)
                .mapToObj(job -> lender.submit(attempt(job), Set.of(), fragments))
                .toList();
    }

    @Test
    void allJobsGetTheVerySameSumsAndALaterOneNeedsNoPass() {
        Fragment sums = new Fragment.Sums(EVERYONE, X);
        List<Verdict> verdicts = askedByTenJobs(sums).stream()
                .map(step -> step.join().getFirst())
                .toList();
        long scanned = lender.evaluator().gauges().scannedBytes();

        lender.assertRight(verdicts.getFirst(), sums);
        assertThat(verdicts).allSatisfy(verdict -> assertThat(verdict).isSameAs(lender.ask(sums)));
        assertThat(lender.evaluator().gauges().scannedBytes()).isEqualTo(scanned);
    }

    @Test
    void theJobsThatWaitedForACancelledOneTakeTheirOwnPass() {
        Fragment sums = new Fragment.Sums(EVERYONE, X);
        List<CompletableFuture<List<Verdict>>> steps = askedByTenJobs(sums, sums);
        lender.evaluator().discard(attempt(0));

        for (CompletableFuture<List<Verdict>> step : steps.subList(1, steps.size())) {
            step.join().forEach(verdict -> lender.assertRight(verdict, sums));
        }
    }

    @Test
    void aRefusalReachesEveryJob() {
        Fragment few = new Fragment.Sums(EVERYONE, zip(X.select(0), BinaryOp.LESS, 10));

        assertThat(askedByTenJobs(few))
                .allSatisfy(step -> assertThat(step.join().getFirst().answer()).isInstanceOf(Refusal.class));
    }
}
