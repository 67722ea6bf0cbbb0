package org.larkspur.site.gate;

import static org.larkspur.site.scan.Lender.LABELS;
import static org.larkspur.site.scan.Lender.LOANS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;

/** Reads any bytes as well-formed fragments, so that a small change to the bytes is a small change to a recipe. */
final class Forger {
    private static final double[] NUMBERS = {
        0,
        1,
        -1,
        2,
        0.5,
        3,
        7.5,
        8,
        49,
        50,
        51,
        700,
        1024,
        1049,
        1050,
        1 << 16,
        0x1p-7,
        0.1,
        -0.0,
        1e-200,
        1e200,
        1e308,
        Double.MIN_VALUE,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
    };
    private static final int MOST_COLUMNS = 64;
    private static final int MOST_FRAGMENTS = 3;
    private static final RowExpr X = RowExpr.source(LOANS, Examiner.COLS);

    private final ByteBuffer bytes;
    private final List<RowExpr> nodes = new ArrayList<>(List.of(X, RowExpr.source(LABELS, 1), RowExpr.ONE));

    private Forger(byte[] bytes) {
        this.bytes = ByteBuffer.wrap(bytes);
    }

    static List<Fragment> fragmentsOf(byte[] bytes) {
        Forger forger = new Forger(bytes);
        List<Fragment> fragments = new ArrayList<>();
        while (forger.bytes.hasRemaining() && fragments.size() < MOST_FRAGMENTS) {
            try {
                if (forger.below(5) == 0) {
                    fragments.add(forger.fragment());
                } else {
                    Optional.of(forger.node())
                            .filter(node -> node.cols() <= MOST_COLUMNS)
                            .ifPresent(forger.nodes::add);
                }
            } catch (IllegalArgumentException _) {
                // The shapes did not fit, which the decoder would have caught.
            }
        }
        return fragments;
    }

    private Fragment fragment() {
        Cohort cohort =
                new Cohort(LOANS, Stream.generate(this::column).limit(below(3)).toList());
        return switch (below(5)) {
            case 0 -> new Fragment.Sums(cohort, earlier());
            case 1 -> new Fragment.Extremes(cohort, earlier(), below(2) == 0);
            case 2 -> new Fragment.Cross(cohort, earlier(), earlier());
            case 3 -> new Fragment.Moments(cohort, earlier(), earlier(), weight());
            default -> {
                RowExpr right = earlier();
                yield new Fragment.KeptGramProduct(cohort, earlier(), right, weight(), matrix(right.cols(), 1));
            }
        };
    }

    private RowExpr node() {
        RowExpr input = earlier();
        return switch (below(11)) {
            case 0 -> X.select(below(X.cols()));
            case 1 ->
                input.select(IntStream.generate(() -> below(input.cols()))
                        .limit(1 + below(10))
                        .toArray());
            case 2 -> RowExpr.concat(List.of(input, earlier()));
            case 3 -> input.map(oneOf(UnaryOp.values()));
            case 4 -> input.zip(oneOf(BinaryOp.values()), earlier());
            case 5 ->
                input.zip(oneOf(BinaryOp.values()), RowExpr.constant(matrix(1, below(2) == 0 ? 1 : input.cols())));
            case 6 -> input.choose(earlier(), earlier());
            case 7 -> input.times(matrix(input.cols(), 1 + below(2)));
            case 8 -> input.fold(oneOf(RowFold.values()));
            case 9 -> below(4) == 0 ? input.recalled() : input.kept();
            default -> RowExpr.constant(matrix(1, 1));
        };
    }

    private RowExpr weight() {
        return below(2) == 0 ? RowExpr.ONE : column();
    }

    private RowExpr column() {
        RowExpr any = earlier();
        return any.cols() == 1 ? any : any.select(below(any.cols()));
    }

    /** Counted from the latest, so that a node put in front changes little of what follows. */
    private RowExpr earlier() {
        return nodes.get(nodes.size() - 1 - below(nodes.size()));
    }

    private Matrix matrix(int rows, int cols) {
        double[] values = new double[rows * cols];
        Arrays.setAll(values, _ -> NUMBERS[below(NUMBERS.length)]);
        return new Matrix(rows, cols, values);
    }

    private <T> T oneOf(T[] choices) {
        return choices[below(choices.length)];
    }

    private int below(int bound) {
        return bytes.hasRemaining() ? Byte.toUnsignedInt(bytes.get()) % bound : 0;
    }
}
