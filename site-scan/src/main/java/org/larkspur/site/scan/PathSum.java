package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PathCertificate;
import org.larkspur.gate.PathEvidence;
import org.larkspur.gate.PathRecount;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Rules;
import org.larkspur.kernels.path.PathBatch;

/** A pass over the rows of a {@link Fragment.LogisticPath}. The first takes all its cells, and mostly there is no other. */
abstract sealed class PathSum implements Summation {
    private static final long MOST_EXACT_BYTES_AT_ONCE = 16L << 20;
    private static final int FLOPS_PER_EXACT_CELL = 100;

    final Rules rules;
    final PathRows rows;
    private transient PathBatch.Points points;

    private PathSum(Rules rules, PathRows rows) {
        this.rules = rules;
        this.rows = rows;
    }

    /** @param recounted is told how many cells the first pass leaves to be counted term by term */
    static Summation of(Rules rules, PathRows rows, IntConsumer recounted) {
        return new Whole(rules, rows, recounted);
    }

    @Override
    public List<RowExpr> roots() {
        return rows.roots();
    }

    @Override
    public void addTo(BufferNeeds footprint) {
        rows.addTo(footprint);
    }

    @Override
    public List<PreparedTable> preparedTables() {
        return rows.preparedTables();
    }

    @Override
    public long sharedBytes() {
        return PathBatch.Points.bytes(rows.shape());
    }

    /** Nothing is allocated until the consumer has been granted its memory. */
    synchronized PathBatch.Points points() {
        if (points == null) {
            points = new PathBatch.Points(rows.shape());
        }
        return points;
    }

    /** The pass has given its memory back, and the summation may be held until the last doubt is settled. */
    synchronized void forgetPoints() {
        points = null;
    }

    /** Every cell, for the gate to clear by certificate. */
    private static final class Whole extends PathSum {
        private final transient IntConsumer recounted;
        private PathEvidence total;

        private record Found(PathEvidence evidence) implements Findings {}

        Whole(Rules rules, PathRows rows, IntConsumer recounted) {
            super(rules, rows);
            this.recounted = recounted;
        }

        @Override
        public long flopsPerRow() {
            return rows.flopsPerRow() + rows.shape().flopsOfSums();
        }

        @Override
        public long bytesPerAccumulator() {
            return PathBatch.bytes(rows.shape())
                    + rows.bytesOfCopies()
                    + PathEvidence.mostBytesOfAPart(rules, rows.shape());
        }

        @Override
        public long sharedBytes() {
            return super.sharedBytes() + PathEvidence.mostBytes(rules, rows.shape());
        }

        private synchronized PathEvidence total() {
            if (total == null) {
                total = new PathEvidence(rules, rows.columns());
            }
            return total;
        }

        @Override
        public ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame) {
            PathEvidence.Part part = total().new Part();
            return rows.new Reader(frame, points(), part::add, part::finish);
        }

        @Override
        public Findings findings() {
            return new Found(total().concluded());
        }

        @Override
        public void absorb(Findings findings) {
            total().merge(((Found) findings).evidence());
        }

        @Override
        public List<Summation> present(ReleaseGate gate) {
            List<PathRecount.Doubt> doubts = PathCertificate.present(total().concluded(), gate);
            total = null;
            forgetPoints();
            List<List<PathRecount.Doubt>> groups = new ArrayList<>();
            long bytes = 0;
            for (PathRecount.Doubt doubt : doubts) {
                if (groups.isEmpty() || bytes + doubt.bytes(rules) > MOST_EXACT_BYTES_AT_ONCE) {
                    groups.add(new ArrayList<>());
                    bytes = 0;
                }
                groups.getLast().add(doubt);
                bytes += doubt.bytes(rules);
                recounted.accept(doubt.points().length);
            }
            return groups.stream()
                    .<Summation>map(group -> new Exact(rules, rows, group))
                    .toList();
        }
    }

    /** Some doubtful cells, whose every term is shown to the gate. */
    private static final class Exact extends PathSum {
        private final List<PathRecount.Doubt> doubts;
        private PathRecount total;

        private record Counted(PathRecount counts) implements Findings {}

        Exact(Rules rules, PathRows rows, List<PathRecount.Doubt> doubts) {
            super(rules, rows);
            this.doubts = doubts;
        }

        @Override
        public long flopsPerRow() {
            return rows.flopsPerRow()
                    + FLOPS_PER_EXACT_CELL
                            * doubts.stream()
                                    .mapToLong(doubt -> doubt.points().length)
                                    .sum();
        }

        @Override
        public long bytesPerAccumulator() {
            return PathBatch.bytes(rows.shape()) + rows.bytesOfCopies() + bytesOfCounts();
        }

        @Override
        public long sharedBytes() {
            return super.sharedBytes() + bytesOfCounts();
        }

        private long bytesOfCounts() {
            return doubts.stream().mapToLong(doubt -> doubt.bytes(rules)).sum();
        }

        private PathRecount total() {
            if (total == null) {
                total = new PathRecount(rules, rows.columns(), doubts);
            }
            return total;
        }

        @Override
        public ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame) {
            PathRecount own = new PathRecount(rules, rows.columns(), doubts);
            return rows.new Reader(frame, points(), own::add, () -> total().merge(own));
        }

        @Override
        public Findings findings() {
            return new Counted(total());
        }

        @Override
        public void absorb(Findings findings) {
            total().merge(((Counted) findings).counts());
        }

        @Override
        public List<Summation> present(ReleaseGate gate) {
            total().present(gate);
            total = null;
            forgetPoints();
            return List.of();
        }
    }
}
