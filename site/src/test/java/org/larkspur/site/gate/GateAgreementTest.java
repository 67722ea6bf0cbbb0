package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Lender;

/** On tables full of borderline columns, the gate with its certificates decides exactly as brute force does. */
class GateAgreementTest {
    private static final int TABLES = 40;
    private static final int QUESTIONS = 25;
    private static final int TAME = 12;
    private static final int WILD = 20;
    private static final int COLS = 1 + TAME + WILD;

    private final Map<String, Integer> outcomes = new TreeMap<>();

    /** An operand, and the same without its shifts. */
    private record Side(RowExpr expr, RowExpr raw) {}

    @Test
    void agreesWithBruteForce(@TempDir Path spill) {
        for (int seed = 0; seed < TABLES; seed++) {
            Random random = new Random(seed);
            try (Lender lender = new Lender(Map.of(LOANS, borderlineTable(random)), spill)) {
                for (int question = 0; question < QUESTIONS; question++) {
                    compare(lender, random, "seed " + seed + ", question " + question);
                }
            }
        }
        assertThat(outcomes).containsOnlyKeys("cleared", "FEW_ROWS_IN_CELL", "DOMINATED_CELL", "NEARLY_CONSTANT");
        assertThat(outcomes.values()).allMatch(count -> count >= 30, "every outcome is well tried: " + outcomes);
    }

    @Test
    void agreesWhereTheRestIsBarelyEnough(@TempDir Path spill) {
        for (int seed = 0; seed < TABLES / 2; seed++) {
            Random random = new Random(seed);
            try (Lender lender = new Lender(Map.of(LOANS, dustyTable(random)), spill)) {
                for (int question = 0; question < QUESTIONS; question++) {
                    compare(lender, random, "seed " + seed + ", question " + question);
                }
            }
        }
        assertThat(outcomes.get("cleared")).isGreaterThan(30);
        assertThat(outcomes.get("DOMINATED_CELL")).isGreaterThan(30);
    }

    /** Columns of a few large rows, and of dust that adds up to about the least that the rest may be. */
    private static Matrix dustyTable(Random random) {
        int rows = 120 + random.nextInt(random.nextBoolean() ? 200 : 3500);
        double[][] columns = new double[COLS][];
        for (int col = 0; col < COLS; col++) {
            int large = col <= TAME ? 0 : 10 + random.nextInt(45);
            double dust = large == 0 ? 1 : large * 0x1p-9 / rows * Math.exp(random.nextDouble(-2, 3));
            columns[col] = random.doubles(rows, 0, dust).toArray();
            for (int row : random.ints(large, 0, rows).toArray()) {
                columns[col][row] = random.nextDouble(0.5, 1.5);
            }
        }
        return table(rows, COLS, (row, col) -> columns[col][row]);
    }

    private void compare(Lender lender, Random random, String name) {
        RowExpr loans = lender.read(LOANS);
        RowExpr filter = zip(loans.select(0), BinaryOp.LESS, random.nextBoolean() ? 0.5 : 2);
        Side wide = side(loans, random, random.nextInt(4) == 0 ? 0 : TAME, 1 + random.nextInt(2));
        Side narrow = random.nextInt(5) == 0
                ? new Side(RowExpr.ONE, RowExpr.ONE)
                : side(loans, random, random.nextInt(2), random.nextInt(2));
        Function<RowExpr, double[][]> columns = expr -> columns(lender, expr, filter);
        BruteForceGate expected = new BruteForceGate(
                THRESHOLD,
                columns.apply(wide.expr),
                columns.apply(wide.raw),
                columns.apply(narrow.expr),
                columns.apply(narrow.raw));
        Fragment fragment = new Fragment.Cross(where(filter), wide.expr, narrow.expr);

        // The second time, the side's evidence is remembered and the hard cells are watched. The third needs no pass.
        Verdict first = lender.ask(fragment);
        lender.forgetSharedAggregates();
        for (Verdict verdict : List.of(first, lender.ask(fragment), lender.ask(fragment))) {
            if (verdict instanceof Cleared cleared) {
                assertThat(expected.broken()).as(name).isEmpty();
                assertThat(cleared.minRows().isPresent())
                        .as(name)
                        .isEqualTo(expected.minRows().isPresent());
                cleared.minRows()
                        .ifPresent(rows -> assertThat(rows)
                                .as(name)
                                .isBetween((long) THRESHOLD, expected.minRows().getAsLong()));
                lender.assertRight(verdict, fragment);
            } else {
                assertThat(expected.broken()).as(name).contains((Refusal) verdict.answer());
            }
            outcomes.merge(
                    verdict instanceof Cleared ? "cleared" : verdict.answer().toString(), 1, Integer::sum);
        }
    }

    private static Side side(RowExpr loans, Random random, int tame, int wild) {
        int[] chosen = IntStream.concat(
                        IntStream.range(1, 1 + (tame + wild == 0 ? 1 : tame)), random.ints(wild, 1 + TAME, COLS))
                .toArray();
        RowExpr raw = loans.select(chosen);
        return switch (random.nextInt(3)) {
            case 0 -> new Side(raw, raw);
            case 1 ->
                new Side(zip(raw, BinaryOp.SUBTRACT, List.of(0.25, 1.0, 1e6).get(random.nextInt(3))), raw);
            default -> new Side(raw.map(UnaryOp.ABS), raw.map(UnaryOp.ABS));
        };
    }

    private static double[][] columns(Lender lender, RowExpr expr, RowExpr filter) {
        Matrix values = PlainEvaluator.rows(expr, lender.data());
        double[] member = PlainEvaluator.rows(filter, lender.data()).values();
        double[][] columns = new double[values.cols()][];
        Arrays.setAll(
                columns,
                col -> IntStream.range(0, member.length)
                        .filter(row -> member[row] != 0)
                        .mapToDouble(row -> values.get(row, col))
                        .toArray());
        return columns;
    }

    private static Matrix borderlineTable(Random random) {
        int rows = 300 + random.nextInt(3500);
        double[][] columns = new double[COLS][];
        columns[0] = random.doubles(rows).toArray();
        for (int col = 1; col < COLS; col++) {
            columns[col] =
                    col <= TAME ? random.doubles(rows, -1, 3).toArray() : borderlineColumn(random, rows, columns[1]);
        }
        return table(rows, COLS, (row, col) -> columns[col][row]);
    }

    /** A background with about as many exceptions as the threshold, or with one or two about as large as the rest. */
    private static double[] borderlineColumn(Random random, int rows, double[] first) {
        double[] column = new double[rows];
        int kind = random.nextInt(9);
        Arrays.setAll(column, row -> switch (kind) {
            case 0, 1 -> 0;
            case 2 -> 1;
            case 3 -> random.nextInt(4) == 0 ? 1 : 0;
            case 4 -> 1e6 + random.nextGaussian();
            case 5 -> Math.exp(3 * random.nextGaussian());
            case 6 -> Math.signum(first[row]);
            default -> random.nextGaussian();
        });
        int exceptions = kind <= 2 ? random.nextInt(5) * random.nextInt(100) : random.nextInt(3);
        for (int i = 0; i < exceptions; i++) {
            column[random.nextInt(rows)] += switch (kind) {
                case 0, 2 -> 1;
                case 1 -> random.nextGaussian();
                case 3, 5, 6 -> 0;
                case 8 -> random.nextBoolean() ? Double.NaN : Double.POSITIVE_INFINITY;
                default -> rows * Math.exp(random.nextDouble(-1, 4));
            };
        }
        return column;
    }
}
