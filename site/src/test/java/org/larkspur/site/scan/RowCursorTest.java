package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.ATTEMPT;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.THRESHOLD;
import static org.larkspur.site.scan.Lender.table;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.site.executor.Evaluator;

class RowCursorTest {
    private static final int ROWS = 2_000;
    private static final int COLS = 16;

    /** A masked product reads its rows twice, and its masks cancel only if both readings agree. */
    @Test
    void everyPassGivesTheSameBitsHoweverHotTheCodeIs(@TempDir Path spill) {
        Random random = new Random(1);
        Matrix cells = table(ROWS, COLS, (_, _) -> random.nextGaussian());
        RowExpr expr = RowExpr.source(LOANS, COLS).map(UnaryOp.EXP);
        double[] defined = Arrays.stream(cells.values()).map(UnaryOp.EXP::apply).toArray();
        try (Evaluator evaluator = new Evaluator(1, 16 << 20, spill)) {
            Request request = evaluator.request(
                    ATTEMPT,
                    new AnalystId("ada"),
                    MemoryTable.snapshot("v1", Map.of(LOANS, cells)),
                    new Rules(THRESHOLD));
            for (int pass = 0; pass < 1_000; pass++) {
                assertThat(Arrays.mismatch(read(evaluator.cursor(request, LOANS, List.of(expr), 0, ROWS)), defined))
                        .as("the first cell that differs in pass %d", pass)
                        .isNegative();
            }
        }
    }

    private static double[] read(RowCursor cursor) {
        double[] values = new double[ROWS * COLS];
        try (cursor) {
            for (int row = 0, count; (count = cursor.advance()) > 0; row += count) {
                System.arraycopy(cursor.values(0), 0, values, row * COLS, count * COLS);
            }
        }
        return values;
    }
}
