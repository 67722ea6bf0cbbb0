package org.larkspur.site.scan;

import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LABELS;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.kernels.dense.Products;

/**
 * What a logistic path of 331 columns costs a site, in processor time for each row and job. Arguments: the rows, the jobs
 * in a pass, the cohort's share of the rows, the momentum, and then any numbers of points. The whole path is 300, and 301 adds its loss.
 */
public final class PathBenchmark {
    private static final int COLS = 400;
    private static final int USED = 330;
    private static final int WHOLE = 300;
    private static final int ROUNDS = 4;

    private PathBenchmark() {}

    public static void main(String[] args) throws IOException {
        int rows = Integer.parseInt(args[0]);
        int jobs = Integer.parseInt(args[1]);
        double share = Double.parseDouble(args[2]);
        try (Lender lender = new Lender(data(rows), Files.createTempDirectory("spill"))) {
            RowExpr columns =
                    lender.read(LOANS).select(IntStream.range(3, 3 + USED).toArray());
            RowExpr standardized = RowExpr.concat(
                    List.of(zip(zip(columns, BinaryOp.SUBTRACT, 0.01), BinaryOp.DIVIDE, 1.01), RowExpr.ONE));
            RowExpr raw = RowExpr.concat(List.of(columns, RowExpr.ONE));
            Cohort cohort =
                    share == 1 ? EVERYONE : where(zip(lender.read(LOANS).select(COLS - 1), BinaryOp.LESS, share));
            Map<DatasetName, Matrix> sample = data(20_000);
            Matrix path = Descents.path(
                    PlainEvaluator.rows(raw, sample), sample.get(LABELS), WHOLE, 0.05, Double.parseDouble(args[3]));
            for (int count :
                    Arrays.stream(args).skip(4).mapToInt(Integer::parseInt).toArray()) {
                PathPoints points = count >= WHOLE
                        ? Descents.factored(path)
                        : new PathPoints(
                                table(path.rows(), count, (col, k) -> path.get(col, WHOLE - 1 - k * WHOLE / count)));
                PathTerms terms =
                        count >= WHOLE ? new PathTerms(count > WHOLE, true, 512, 0x1p-44, 0.9) : PathTerms.GRADIENTS;
                List<Fragment> asked = IntStream.range(0, jobs)
                        .<Fragment>mapToObj(job -> new Fragment.LogisticPath(
                                cohort,
                                job % 3 == 0 ? standardized : raw,
                                lender.read(LABELS),
                                RowExpr.ONE,
                                RowExpr.constant(0),
                                points,
                                terms))
                        .toList();
                System.out.printf(
                        "%3d points of rank %2d, ns a row:",
                        count, points.basis().cols());
                for (int round = 0; round < ROUNDS; round++) {
                    System.out.printf(" %6.0f", nanosOfAPass(lender, asked) / (rows * share * jobs));
                }
                System.out.printf(
                        "; %d cells recounted%n", lender.evaluator().slowPaths().terms() / rows);
            }
        }
    }

    private static double nanosOfAPass(Lender lender, List<Fragment> asked) {
        long start = processorNanos();
        int passes = 0;
        for (; processorNanos() - start < 2e9; passes++) {
            IntStream.range(0, asked.size())
                    .mapToObj(job -> lender.submit(Lender.attempt(job), Set.of(), asked.get(job)))
                    .toList()
                    .forEach(reply -> {
                        if (!(reply.join().getFirst() instanceof Cleared)) {
                            throw new IllegalStateException(reply.join().toString());
                        }
                    });
        }
        return (double) (processorNanos() - start) / passes;
    }

    private static long processorNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Correlated columns, every sixth with a heavy tail, and a last one to cut cohorts on. */
    private static Map<DatasetName, Matrix> data(int rows) {
        SplittableRandom random = new SplittableRandom(1);
        Matrix truth = table(COLS, 1, (_, _) -> random.nextGaussian() / Math.sqrt(COLS));
        Matrix common = table(rows, 1, (_, _) -> 0.3 * random.nextGaussian());
        Matrix loans = table(
                rows,
                COLS,
                (row, col) -> col == COLS - 1
                        ? random.nextDouble()
                        : common.get(row, 0)
                                + (col % 6 == 0
                                        ? (Math.exp(random.nextGaussian()) - 1.65) / 2.16
                                        : random.nextGaussian()));
        Matrix scores = Products.times(loans, truth);
        return Map.of(
                LOANS,
                loans,
                LABELS,
                table(
                        rows,
                        1,
                        (row, _) -> random.nextDouble() < UnaryOp.SIGMOID.apply(scores.get(row, 0) - 2.5) ? 1 : 0));
    }
}
