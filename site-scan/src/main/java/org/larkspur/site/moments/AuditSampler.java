package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.gate.AuditSample;
import org.larkspur.gate.MomentSide;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.RowForm;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.Table;

/** The pass that chooses a table's {@link AuditSample}, the first time that it is multiplied with. */
final class AuditSampler extends MomentConsumer<AuditSampler.Found> {
    private static final int OUTLIERS = 2 * Panel.ROWS;
    static final int LARGEST_SAMPLE = 16_384;
    private static final int BYTES_OF_A_CANDIDATE = 64;
    private static final double[] NO_CELLS = {};

    private record Candidate(long row, double weight, double rank, double[] cells) {}

    record Found(Ranking outliers, Ranking sample) {}

    private record Ranking(List<Candidate> candidates, double cutOff) {}

    private record Choosing(Fragment.Moments moments, MomentSide side, int size, boolean keepsCells)
            implements ShardPlan<Found> {
        @Override
        public AuditSampler consumer(Request request) {
            return new AuditSampler(new MomentRows(request, moments), side, size, keepsCells);
        }
    }

    private final MomentSide side;

    /** The sparsest first. */
    private final int[] sparse;

    private final double[] centre;
    private final double[] unit;
    private final double[] perUnit;
    private final boolean keepsCells;
    private final Shortlist outliers;
    private final Shortlist sample;

    /** @param size the rows to choose beside the outliers */
    AuditSampler(MomentRows rows, MomentSide side, int size, boolean keepsCells) {
        super(rows);
        this.keepsCells = keepsCells;
        this.outliers = new Shortlist(OUTLIERS, keepsCells ? side.ones() : 0);
        this.sample = new Shortlist(size, keepsCells ? side.ones() : 0);
        this.side = side;
        this.sparse = IntStream.range(0, side.ones())
                .filter(side::sparse)
                .boxed()
                .sorted(Comparator.comparingLong(side.profile()::nonZero))
                .mapToInt(Integer::intValue)
                .toArray();
        this.centre = new double[Panel.widthFor(side.ones() + 1)];
        this.unit = new double[side.ones()];
        this.perUnit = new double[centre.length];
        for (int col = 0; col < unit.length; col++) {
            // Any centre and unit are sound. These make the radius small: a rare category's one is no outlier.
            double share = side.profile().nonZero(col) / (double) side.rows();
            double spread = Math.sqrt(side.centredSquares(col) / side.sums()[side.ones()] / share);
            if (side.finite(col) && side.rows() > 0) {
                centre[col] = side.mean(col);
                unit[col] = spread > 0 && spread < Double.MAX_VALUE
                        ? spread
                        : side.profile().reach(col, centre[col]);
                perUnit[col] = unit[col] > 0 ? 1 / unit[col] : 0;
            }
        }
    }

    @Override
    public long sharedBytes() {
        long kept = keepsCells ? OUTLIERS + Math.min(sample.length, side.rows()) : 0;
        return super.sharedBytes() + kept * (BYTES_OF_A_CANDIDATE + (long) Double.BYTES * side.ones());
    }

    @Override
    public Accumulator newAccumulator() {
        MomentRows.Reader reader = rows.newReader();
        return (Visitor) tile -> {
            reader.load(tile);
            for (int row = 0; row < tile.count(); row++) {
                double weight = reader.weight(row);
                if (weight != 0) {
                    long position = (long) tile.block() * Table.BLOCK_ROWS + tile.rows()[row];
                    double[] cells = reader.left(row);
                    outliers.offer(position, weight, -RowForm.distance(cells, centre, perUnit), cells);
                    sample.offer(position, weight, rank(position, cells), cells);
                }
            }
        };
    }

    @Override
    public ShardPlan<Found> shardPlan() {
        return new Choosing(rows.moments(), side, sample.length, keepsCells);
    }

    @Override
    public Found findings() {
        return new Found(new Ranking(outliers.ranked(), outliers.cutOff), new Ranking(sample.ranked(), sample.cutOff));
    }

    @Override
    public void absorb(Found found) {
        outliers.merge(found.outliers());
        sample.merge(found.sample());
    }

    /** A random share of the rows that the sparsest of this row's columns has, or anything beyond the cut-off if that is. */
    private double rank(long position, double[] cells) {
        double share = new SplittableRandom(position).nextDouble();
        double cutOff = sample.cutOff;
        for (int col : sparse) {
            double rank = share * side.profile().nonZero(col);
            if (cells[col] != 0 || rank >= cutOff) {
                return rank;
            }
        }
        return share * side.rows();
    }

    /** The outcome, once the pass is over. */
    AuditSample auditSample() {
        Collection<Candidate> chosen = chosen();
        return new AuditSample(
                chosen.stream().mapToLong(Candidate::row).toArray(),
                chosen.stream().mapToDouble(Candidate::weight).toArray(),
                outliers.ranked().size(),
                centre,
                unit,
                Math.max(0, -outliers.cutOff));
    }

    /** The cells of the sample's rows, in its order, if they were kept. */
    List<double[]> cells() {
        return chosen().stream().map(Candidate::cells).toList();
    }

    private Collection<Candidate> chosen() {
        Map<Long, Candidate> chosen = new LinkedHashMap<>();
        outliers.ranked().forEach(outlier -> chosen.put(outlier.row(), outlier));
        sample.ranked().forEach(member -> chosen.putIfAbsent(member.row(), member));
        return chosen.values();
    }

    /** The candidates of the lowest ranks. None of the others has a rank under the cut-off. */
    private static final class Shortlist {
        private static final Comparator<Candidate> BY_RANK = Comparator.comparingDouble(Candidate::rank);

        private final int length;
        private final int cellsKept;
        private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BY_RANK.reversed());
        private volatile double cutOff = Double.POSITIVE_INFINITY;

        Shortlist(int length, int cellsKept) {
            this.cellsKept = cellsKept;
            this.length = length;
        }

        void offer(long row, double weight, double rank, double[] cells) {
            if (rank < cutOff) {
                add(new Candidate(row, weight, rank, cellsKept == 0 ? NO_CELLS : Arrays.copyOf(cells, cellsKept)));
            }
        }

        private synchronized void add(Candidate candidate) {
            worstFirst.add(candidate);
            if (worstFirst.size() > length) {
                cutOff = Math.min(cutOff, worstFirst.remove().rank());
            }
        }

        synchronized void merge(Ranking other) {
            other.candidates().forEach(this::add);
            cutOff = Math.min(cutOff, other.cutOff());
        }

        synchronized List<Candidate> ranked() {
            return worstFirst.stream().sorted(BY_RANK).toList();
        }
    }
}
