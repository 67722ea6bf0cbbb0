package org.larkspur.site.moments;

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
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.Table;

/** The pass that chooses a table's {@link AuditSample}, the first time that it is multiplied with. */
final class AuditSampler extends MomentConsumer<AuditSampler.Found> {
    private static final int OUTLIERS = 2 * Panel.ROWS;
    private static final int SAMPLE = 16_384;

    private record Candidate(long row, double weight, double rank) {}

    record Found(Ranking outliers, Ranking sample) {}

    private record Ranking(List<Candidate> candidates, double cutOff) {}

    private record Choosing(Fragment.Moments moments, MomentSide side) implements ShardPlan<Found> {
        @Override
        public AuditSampler consumer(Request request) {
            return new AuditSampler(new MomentRows(request, moments), side);
        }
    }

    private final MomentSide side;
    private final int[] sparse;
    private final double[] centre;
    private final double[] unit;
    private final double[] perUnit;
    private final Shortlist outliers = new Shortlist(OUTLIERS);
    private final Shortlist sample = new Shortlist(SAMPLE);

    AuditSampler(MomentRows rows, MomentSide side) {
        super(rows);
        this.side = side;
        this.sparse = IntStream.range(0, side.ones()).filter(side::sparse).toArray();
        this.centre = new double[side.ones()];
        this.unit = new double[side.ones()];
        this.perUnit = new double[side.ones()];
        for (int col = 0; col < centre.length; col++) {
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
    public Accumulator newAccumulator() {
        MomentRows.Reader reader = rows.newReader();
        return (Visitor) tile -> {
            reader.load(tile);
            for (int row = 0; row < tile.count(); row++) {
                double weight = reader.weight(row);
                if (weight != 0) {
                    long position = (long) tile.block() * Table.BLOCK_ROWS + tile.rows()[row];
                    double[] cells = reader.left(row);
                    outliers.offer(position, weight, -distance(cells));
                    sample.offer(position, weight, new SplittableRandom(position).nextDouble() * rarest(cells));
                }
            }
        };
    }

    @Override
    public ShardPlan<Found> shardPlan() {
        return new Choosing(rows.moments(), side);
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

    private double distance(double[] cells) {
        double squares = 0;
        for (int col = 0; col < centre.length; col++) {
            double z = perUnit[col] == 0 ? 0 : (cells[col] - centre[col]) * perUnit[col];
            squares += z * z;
        }
        return Math.sqrt(squares);
    }

    /** How many rows the sparsest of this row's columns has. */
    private long rarest(double[] cells) {
        long rarest = side.rows();
        for (int col : sparse) {
            if (cells[col] != 0) {
                rarest = Math.min(rarest, side.profile().nonZero(col));
            }
        }
        return rarest;
    }

    /** The outcome, once the pass is over. */
    AuditSample auditSample() {
        Map<Long, Double> chosen = new LinkedHashMap<>();
        outliers.ranked().forEach(outlier -> chosen.put(outlier.row(), outlier.weight()));
        int outlierCount = chosen.size();
        sample.ranked().forEach(member -> chosen.putIfAbsent(member.row(), member.weight()));
        return new AuditSample(
                chosen.keySet().stream().mapToLong(Long::longValue).toArray(),
                chosen.values().stream().mapToDouble(Double::doubleValue).toArray(),
                outlierCount,
                centre,
                unit,
                Math.max(0, -outliers.cutOff));
    }

    /** The candidates of the lowest ranks. None of the others has a rank under the cut-off. */
    private static final class Shortlist {
        private static final Comparator<Candidate> BY_RANK = Comparator.comparingDouble(Candidate::rank);

        private final int length;
        private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BY_RANK.reversed());
        private volatile double cutOff = Double.POSITIVE_INFINITY;

        Shortlist(int length) {
            this.length = length;
        }

        void offer(long row, double weight, double rank) {
            if (rank < cutOff) {
                add(new Candidate(row, weight, rank));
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
