package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.CellEvidence;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.kernels.scan.VectorFunctions;

/** Cells of {@code t(wide) %*% narrow} whose every term is shown to the gate. It is for few cells, or doubtful ones. */
final class ExactSum implements Summation {
    private static final int FLOPS_PER_CELL = 32;

    private final Rules rules;
    private final Operand wide;
    private final Operand narrow;
    private final CellLayout layout;
    private final int[] cells;
    private Evidence total;

    /** @param cells each the wide column times the narrow side's width, plus the narrow column; ascending */
    ExactSum(Rules rules, Operand wide, Operand narrow, CellLayout layout, int[] cells) {
        this.rules = rules;
        this.wide = wide;
        this.narrow = narrow;
        this.layout = layout;
        this.cells = cells;
    }

    /** @param ofColumns the wide columns, then the narrow ones, where they are this summation's to judge */
    private record Evidence(CellEvidence[] ofCells, Variety[] ofColumns) implements Findings {

        void merge(Evidence other) {
            for (int i = 0; i < ofCells.length; i++) {
                ofCells[i].merge(other.ofCells[i]);
            }
            for (int i = 0; i < ofColumns.length; i++) {
                ofColumns[i].merge(other.ofColumns[i]);
            }
        }
    }

    private Evidence newEvidence() {
        CellEvidence[] ofCells = new CellEvidence[cells.length];
        Variety[] ofColumns = new Variety[judgedColumns()];
        Arrays.setAll(ofCells, _ -> new CellEvidence(rules.threshold()));
        Arrays.setAll(ofColumns, _ -> new Variety(rules.threshold()));
        return new Evidence(ofCells, ofColumns);
    }

    /** A plain sum's terms are its operand. */
    private int judgedColumns() {
        return layout.released() && !narrow.isOne() ? wide.cols() + narrow.cols() : 0;
    }

    @Override
    public List<RowExpr> roots() {
        List<RowExpr> roots = new ArrayList<>(wide.roots());
        roots.addAll(narrow.roots());
        return roots;
    }

    @Override
    public long flopsPerRow() {
        return (long) FLOPS_PER_CELL * cells.length;
    }

    @Override
    public long bytesPerAccumulator() {
        return CellEvidence.mostBytes(rules) * cells.length
                + Variety.mostBytes(rules) * judgedColumns()
                + 3L * Tile.ROWS * Double.BYTES;
    }

    @Override
    public void addTo(BufferNeeds footprint) {
        footprint.add(wide);
        footprint.add(narrow);
    }

    @Override
    public List<PreparedTable> preparedTables() {
        return wide instanceof Operand.Prepared some ? List.of(some.table()) : List.of();
    }

    @Override
    public ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame) {
        return new Accumulator(
                wide.roughlyScaled().bindColumns(frame), narrow.roughlyScaled().bindColumns(frame));
    }

    @Override
    public Evidence findings() {
        return total == null ? newEvidence() : total;
    }

    @Override
    public void absorb(Findings findings) {
        if (total == null) {
            total = (Evidence) findings;
        } else {
            total.merge((Evidence) findings);
        }
    }

    @Override
    public List<Summation> present(ReleaseGate gate) {
        Evidence evidence = findings();
        // The pass has given its memory back, and the summation may be held until the last doubt is settled.
        total = null;
        for (Variety column : evidence.ofColumns) {
            gate.operand(column);
        }
        for (int i = 0; i < cells.length; i++) {
            if (layout.released()) {
                int column = cells[i] / narrow.cols();
                int k = cells[i] % narrow.cols();
                gate.sum(layout.cell(column, k), evidence.ofCells[i], wide.restOfScale(column) * narrow.restOfScale(k));
            } else {
                gate.implied(evidence.ofCells[i]);
            }
        }
        return List.of();
    }

    private final class Accumulator implements ScanConsumer.Visitor {
        private final Operand.Columns wideColumns;
        private final Operand.Columns narrowColumns;
        private final Evidence evidence = newEvidence();
        private final boolean plain = narrow.isOne();
        private final double[] terms = new double[plain ? 0 : Tile.ROWS];

        Accumulator(Operand.Columns wideColumns, Operand.Columns narrowColumns) {
            this.wideColumns = wideColumns;
            this.narrowColumns = narrowColumns;
        }

        @Override
        public void visit(Tile tile) {
            int count = tile.count();
            int width = narrow.cols();
            double[] left = null;
            for (int i = 0; i < cells.length; i++) {
                if (i == 0 || cells[i] / width != cells[i - 1] / width) {
                    left = wideColumns.on(tile, cells[i] / width);
                }
                if (plain) {
                    evidence.ofCells[i].add(left, count);
                } else {
                    double[] right = narrowColumns.on(tile, cells[i] % width);
                    VectorFunctions.zip(BinaryOp.MULTIPLY, left, right, terms, count);
                    evidence.ofCells[i].addProducts(left, right, terms, count);
                }
            }
            for (int col = 0; col < evidence.ofColumns.length; col++) {
                if (!evidence.ofColumns[col].varied()) {
                    double[] values =
                            col < wide.cols() ? wideColumns.on(tile, col) : narrowColumns.on(tile, col - wide.cols());
                    evidence.ofColumns[col].add(values, 0, 1, count);
                }
            }
        }

        @Override
        public void finish() {
            absorb(evidence);
        }
    }
}
