package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.gate.CellEvidence;
import org.larkspur.site.gate.ReleaseGate;
import org.larkspur.site.gate.Rules;
import org.larkspur.site.gate.Variety;

/** Cells of {@code t(wide) %*% narrow} whose every term is shown to the gate. It is for few cells, or doubtful ones. */
final class ExactSum implements Summation {
    private static final int FLOPS_PER_CELL = 32;
    private static final int BYTES_PER_CELL = 1280;

    private final Rules rules;
    private final Operand wide;
    private final Operand narrow;
    private final Placement placement;
    private final int[] cells;
    private Evidence total;

    /** @param cells each the wide column times the narrow side's width, plus the narrow column */
    ExactSum(Rules rules, Operand wide, Operand narrow, Placement placement, int[] cells) {
        this.rules = rules;
        this.wide = wide;
        this.narrow = narrow;
        this.placement = placement;
        this.cells = cells;
    }

    private final class Evidence {
        final CellEvidence[] ofCells = new CellEvidence[cells.length];

        /** The wide columns, then the narrow ones. A plain sum's terms are its operand, so it needs none. */
        final Variety[] ofColumns = new Variety[plain() || !placement.released() ? 0 : wide.cols() + narrow.cols()];

        Evidence() {
            Arrays.setAll(ofCells, _ -> new CellEvidence(rules.threshold()));
            Arrays.setAll(ofColumns, _ -> new Variety(rules.threshold()));
        }

        void merge(Evidence other) {
            for (int i = 0; i < ofCells.length; i++) {
                ofCells[i].merge(other.ofCells[i]);
            }
            for (int i = 0; i < ofColumns.length; i++) {
                ofColumns[i].merge(other.ofColumns[i]);
            }
        }
    }

    private boolean plain() {
        return narrow instanceof Operand.Computed(RowExpr expr) && expr.equals(RowExpr.ONE);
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
    public long bytesPerLane() {
        return (long) BYTES_PER_CELL * cells.length + (wide.cols() + narrow.cols() + 1L) * Tile.ROWS * Double.BYTES;
    }

    @Override
    public Rider.Lane newLane(RowProgram.Frame frame) {
        return new Lane(wide.bind(frame), narrow.bind(frame));
    }

    @Override
    public List<Summation> present(ReleaseGate gate) {
        Evidence evidence = total == null ? new Evidence() : total;
        for (Variety column : evidence.ofColumns) {
            gate.operand(column);
        }
        for (int i = 0; i < cells.length; i++) {
            if (placement.released()) {
                gate.sum(placement.cell(cells[i] / narrow.cols(), cells[i] % narrow.cols()), evidence.ofCells[i]);
            } else {
                gate.implied(evidence.ofCells[i]);
            }
        }
        return List.of();
    }

    private final class Lane implements Rider.Lane {
        private final Function<Tile, double[]> wideValues;
        private final Function<Tile, double[]> narrowValues;
        private final Evidence evidence = new Evidence();
        private final boolean termsAreOperand = plain() && wide.cols() == 1;
        private final double[] terms = new double[termsAreOperand ? 0 : Tile.ROWS];

        Lane(Function<Tile, double[]> wideValues, Function<Tile, double[]> narrowValues) {
            this.wideValues = wideValues;
            this.narrowValues = narrowValues;
        }

        @Override
        public void visit(Tile tile) {
            int count = tile.count();
            double[] left = wideValues.apply(tile);
            if (termsAreOperand) {
                evidence.ofCells[0].add(left, count);
                return;
            }
            double[] right = narrowValues.apply(tile);
            int leftCols = wide.cols();
            int rightCols = narrow.cols();
            for (int col = 0; col < evidence.ofColumns.length; col++) {
                if (col < leftCols) {
                    evidence.ofColumns[col].add(left, col, leftCols, count);
                } else {
                    evidence.ofColumns[col].add(right, col - leftCols, rightCols, count);
                }
            }
            for (int i = 0; i < cells.length; i++) {
                int leftCol = cells[i] / rightCols;
                int rightCol = cells[i] % rightCols;
                for (int row = 0; row < count; row++) {
                    terms[row] = left[row * leftCols + leftCol] * right[row * rightCols + rightCol];
                }
                evidence.ofCells[i].add(terms, count);
            }
        }

        @Override
        public void finish() {
            if (total == null) {
                total = evidence;
            } else {
                total.merge(evidence);
            }
        }
    }
}
