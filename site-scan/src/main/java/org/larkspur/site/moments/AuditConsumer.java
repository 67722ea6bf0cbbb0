package org.larkspur.site.moments;

import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.gate.MomentAudit;
import org.larkspur.gate.MomentSums;
import org.larkspur.gate.RowAudit;
import org.larkspur.gate.TableEvidence;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Tile;

/** The pass that shows the gate a table's rows again. It leaves the scan as soon as the gate has no doubts left. */
final class AuditConsumer extends MomentConsumer<MomentAudit.Progress> {
    private record Auditing(Fragment.Moments moments, MomentSums sums, TableEvidence known)
            implements ShardPlan<MomentAudit.Progress> {
        @Override
        public AuditConsumer consumer(Request request) {
            return new AuditConsumer(new MomentRows(request, moments), new MomentAudit(request.rules(), sums, known));
        }
    }

    private final MomentAudit audit;

    AuditConsumer(MomentRows rows, MomentAudit audit) {
        super(rows);
        this.audit = audit;
    }

    @Override
    public ShardPlan<MomentAudit.Progress> shardPlan() {
        return new Auditing(rows.moments(), audit.sums(), audit.known());
    }

    @Override
    public MomentAudit.Progress findings() {
        return audit.progress();
    }

    @Override
    public void absorb(MomentAudit.Progress progress) {
        audit.merge(progress);
    }

    @Override
    public long bytesPerAccumulator() {
        return rows.bytesWithPanels();
    }

    @Override
    public boolean brief() {
        return true;
    }

    @Override
    public boolean satisfied() {
        return audit.settled();
    }

    @Override
    public Accumulator newAccumulator() {
        return new ShowingAccumulator(rows.newReader(), rows.moments(), audit);
    }

    static final class ShowingAccumulator implements Visitor {
        private final MomentRows.Reader reader;
        private final RowAudit audit;
        private final Panel left;
        private final Panel right;
        private final double[] noPivots;
        private final boolean[] marks = new boolean[Tile.ROWS];
        private final double[] weights = new double[Panel.ROWS];

        ShowingAccumulator(MomentRows.Reader reader, Fragment.Moments moments, RowAudit audit) {
            this.reader = reader;
            this.audit = audit;
            this.left = new Panel(moments.resultRows());
            this.right = moments.symmetric() ? left : new Panel(moments.resultCols());
            this.noPivots = new double[Panel.widthFor(Math.max(left.cols(), right.cols()))];
        }

        @Override
        public void visit(Tile tile) {
            if (audit.settled()) {
                return;
            }
            Optional<int[]> mattering = audit.columnsThatMatter();
            int skipped = 0;
            int first = reader.load(tile);
            mattering.ifPresent(columns -> reader.markNonZeroOnTheLeft(columns, marks));
            for (int row = first; row < tile.count(); row++) {
                if (mattering.isPresent() && (!marks[row] || isZeroIn(reader.left(row), mattering.get()))) {
                    skipped++;
                    continue;
                }
                weights[left.rows()] = reader.weight(row);
                left.add(reader.left(row), noPivots, 1);
                if (right != left) {
                    right.add(reader.right(row), noPivots, 1);
                }
                if (left.isFull()) {
                    show();
                }
            }
            if (skipped > 0) {
                audit.skip(skipped);
            }
        }

        private static boolean isZeroIn(double[] cells, int[] columns) {
            for (int col : columns) {
                if (cells[col] != 0) {
                    return false;
                }
            }
            return true;
        }

        private void show() {
            audit.add(left, right, weights);
            left.clear();
            right.clear();
        }

        @Override
        public void finish() {
            show();
        }
    }
}
