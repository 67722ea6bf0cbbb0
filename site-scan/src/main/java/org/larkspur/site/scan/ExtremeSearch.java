package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.ExtremeEvidence;
import org.larkspur.gate.ReleaseGate;

/** The greatest or least value in each column. */
final class ExtremeSearch implements Summation {
    private static final int FLOPS_PER_CELL = 16;
    private static final int BYTES_PER_CELL = 48;

    private final Fragment.Extremes fragment;
    private final ExtremeEvidence[] total;

    ExtremeSearch(Fragment.Extremes fragment) {
        this.fragment = fragment;
        this.total = newEvidence();
    }

    private record Found(ExtremeEvidence[] columns) implements Findings {}

    private ExtremeEvidence[] newEvidence() {
        ExtremeEvidence[] columns = new ExtremeEvidence[fragment.input().cols()];
        Arrays.setAll(columns, _ -> new ExtremeEvidence(fragment.greatest()));
        return columns;
    }

    @Override
    public List<RowExpr> roots() {
        return fragment.operands();
    }

    @Override
    public long flopsPerRow() {
        return (long) FLOPS_PER_CELL * total.length;
    }

    @Override
    public long bytesPerAccumulator() {
        return (long) BYTES_PER_CELL * total.length;
    }

    @Override
    public ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame) {
        double[] values = frame.values(fragment.input());
        ExtremeEvidence[] columns = newEvidence();
        return new ScanConsumer.Visitor() {
            @Override
            public void visit(Tile tile) {
                for (int col = 0; col < columns.length; col++) {
                    columns[col].add(values, col, columns.length, tile.count());
                }
            }

            @Override
            public void finish() {
                absorb(new Found(columns));
            }
        };
    }

    @Override
    public Findings findings() {
        return new Found(total);
    }

    @Override
    public void absorb(Findings findings) {
        ExtremeEvidence[] columns = ((Found) findings).columns();
        for (int col = 0; col < columns.length; col++) {
            total[col].merge(columns[col]);
        }
    }

    @Override
    public List<Summation> present(ReleaseGate gate) {
        for (int col = 0; col < total.length; col++) {
            gate.extreme(col, total[col]);
        }
        return List.of();
    }
}
