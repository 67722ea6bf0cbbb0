package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.ATTEMPT;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.THRESHOLD;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowCursor;

/**
 * Nothing that came of a damaged block is released, and nothing is remembered:
 * once the bytes are back, the same site gives the right answer.
 */
class DamagedBlockTest {
    private static final int ROWS = 2 * Table.BLOCK_ROWS + 700;

    /** Rows of this width are read straight into the panel. */
    private static final int COLS = 40;

    /** In the last tile of its block. */
    private static final int DAMAGED_ROW = 2 * Table.BLOCK_ROWS - 1;

    private static final AnalystId ANALYST = new AnalystId("ada");
    private static final RowExpr X = RowExpr.source(LOANS, COLS);
    private static final RowExpr SCORE = X.times(table(COLS, 1, (row, _) -> row % 3 - 1));

    /** The first column is the row's place in its block. */
    private final Matrix cells;

    private final double tolerance;
    private int damagedByte;
    private SiteStore store;
    private Evaluator evaluator;
    private Path file;

    /** Small whole numbers are stored by columns, and add up exactly in any order. */
    DamagedBlockTest() {
        Random random = new Random(1);
        cells = table(
                ROWS,
                COLS,
                (row, col) -> col == 0
                        ? row % Table.BLOCK_ROWS
                        : byRows() && col > 1 ? 5 * random.nextDouble() : random.nextInt(5));
        tolerance = byRows() ? 1e-11 : 0;
    }

    boolean byRows() {
        return false;
    }

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        Disks disks = new Disks(root);
        store = disks.open(new RowSource() {
            @Override
            public List<String> columns() {
                return IntStream.range(0, COLS).mapToObj(col -> "c" + col).toList();
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < ROWS; row++) {
                    sink.accept(row, Arrays.copyOfRange(cells.values(), row * COLS, (row + 1) * COLS), 0);
                }
            }
        });
        evaluator = new Evaluator(2, 64 << 20, root.resolve("spill"));
        file = disks.files(disks.state()).stream()
                .max(Comparator.comparingLong(path -> path.toFile().length()))
                .orElseThrow();
        int block = (int) TableCopy.at(file).orElseThrow().footer().blocks().start(1);
        BlockDirectory directory = BlockDirectory.of(
                MemorySegment.ofArray(Files.readAllBytes(file)).asSlice(block), COLS);
        assertThat(directory.isByRows()).isEqualTo(byRows());
        int inRows = directory.start(0) + (DAMAGED_ROW % Table.BLOCK_ROWS * COLS + 2) * Double.BYTES;
        damagedByte = block + (byRows() ? inRows : directory.start(2)) - 1;
    }

    @AfterEach
    void close() {
        evaluator.close();
        store.close();
    }

    static List<Fragment> everyKindOfPass() {
        return List.of(
                new Fragment.Sums(EVERYONE, X.select(1)),
                new Fragment.Sums(EVERYONE, X.map(UnaryOp.ABS)),
                new Fragment.Cross(EVERYONE, zip(X, BinaryOp.SUBTRACT, 2), SCORE),
                new Fragment.Extremes(EVERYONE, X.select(1), true),
                new Fragment.Sums(where(zip(X.select(1), BinaryOp.LESS, 100), firstRowsOfBlocks()), X),
                new Fragment.Sums(where(zip(X.select(1), BinaryOp.GREATER, 2)), RowExpr.ONE),
                new Fragment.Moments(EVERYONE, X, X, RowExpr.ONE),
                new Fragment.KeptGramProduct(EVERYONE, X, X, RowExpr.ONE, table(COLS, 1, (row, _) -> row)));
    }

    private static RowExpr firstRowsOfBlocks() {
        return zip(X.select(0), BinaryOp.LESS, 60);
    }

    @ParameterizedTest
    @MethodSource("everyKindOfPass")
    void nothingOfItIsReleasedOrRemembered(Fragment fragment) throws IOException {
        damage();
        assertThat(ask(fragment)).isNotInstanceOf(Cleared.class);

        repair();
        assertRight(fragment);
    }

    @Test
    void damageCountsInATileThatAKnownCohortSkips() throws IOException {
        Cohort cohort = where(firstRowsOfBlocks());
        assertRight(new Fragment.Sums(cohort, X.select(2)));

        damage();

        assertThat(ask(new Fragment.Cross(cohort, X, SCORE))).isNotInstanceOf(Cleared.class);
        if (byRows()) {
            // Unlike a product, a sum never reads that tile, whose rows have checksums of their own.
            assertRight(new Fragment.Sums(cohort, X));
        } else {
            assertThat(ask(new Fragment.Sums(cohort, X))).isNotInstanceOf(Cleared.class);
        }
    }

    @Test
    void noValueIsKeptFromIt() throws IOException {
        damage();
        ask(new Fragment.Sums(EVERYONE, SCORE.kept().map(UnaryOp.ABS)), SCORE.lineage());

        repair();

        assertThat(ask(new Fragment.Sums(EVERYONE, SCORE.recalled()))).isInstanceOf(Verdict.Forgotten.class);
    }

    /** Its rows go to a partner as they are read. */
    @Test
    void aCursorShowsNoRowOfIt() throws IOException {
        damage();
        Request request = evaluator.request(ATTEMPT, ANALYST, store.current(), new Rules(THRESHOLD));

        int first = DAMAGED_ROW + 1 - (byRows() ? BlockDirectory.PIECE_ROWS : Table.BLOCK_ROWS);
        try (RowCursor cursor = evaluator.cursor(request, LOANS, List.of(SCORE), first, 10)) {
            assertThatThrownBy(cursor::advance).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void aFileThatEndsEarlyFailsThePassAndCrashesNothing() throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(damagedByte - (byRows() ? 100 * COLS * Double.BYTES : 100));
        }

        assertThat(ask(new Fragment.Cross(EVERYONE, X, SCORE))).isNotInstanceOf(Cleared.class);
        assertThat(ask(new Fragment.Sums(EVERYONE, X.select(1)))).isNotInstanceOf(Cleared.class);
    }

    /** In the second column. */
    private void damage() throws IOException {
        Disks.flip(file, damagedByte);
    }

    private void repair() throws IOException {
        Disks.flip(file, damagedByte);
    }

    private Verdict ask(Fragment fragment, Lineage... retained) {
        return evaluator
                .evaluate(ATTEMPT, ANALYST, store.current(), THRESHOLD, new Work(List.of(fragment), Set.of(retained)))
                .join()
                .getFirst();
    }

    private void assertRight(Fragment fragment) {
        Verdict verdict = ask(fragment);
        assertThat(verdict).isInstanceOf(Cleared.class);
        if (verdict.answer() instanceof MomentTable table) {
            double sum = IntStream.range(0, ROWS)
                    .mapToDouble(row -> cells.get(row, 1))
                    .sum();
            assertThat(table.cells().get(1, COLS) + ROWS * table.leftPivot().get(0, 1))
                    .isCloseTo(sum, within(tolerance * sum));
        } else {
            Fragment plain = fragment instanceof Fragment.KeptGramProduct kept ? kept.asCross() : fragment;
            double[] expected = ((Cells) PlainEvaluator.evaluate(plain, Map.of(LOANS, cells)))
                    .values()
                    .values();
            double largest = Arrays.stream(expected).map(Math::abs).max().orElseThrow();
            assertThat(((Cells) verdict.answer()).values().values())
                    .containsExactly(expected, within(tolerance * largest));
        }
    }
}
