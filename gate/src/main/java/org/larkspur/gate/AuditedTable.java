package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/** A table of moments, and what may leave of it. The whole table serves {@link KeptProduct}s, and never leaves the site. */
public final class AuditedTable {
    /** Each append rounds the cells once more. So many roundings stay within the accuracy check's margin, even if all go one way. */
    private static final int MOST_ADDITIONS = 12;

    final MomentTable table;
    final WeightProfile weights;
    final BitSet faultyColumns;
    private final boolean inRange;
    private final int additions;
    private final MomentSide side;
    private final MomentSide rightSide;
    private final Cleared release;

    /** The cells that changed when the table was moved to its fitted pivots, which mostly are few, and what the pass left in them. */
    private final BitSet moved = new BitSet();

    private final double[] beforeMove;

    /**
     * @param unshifted for operands that shift a dataset's columns, the release of the same table without the shifts.
     *     Undoing a shift takes no skill, so what is withheld there is withheld here.
     */
    public AuditedTable(MomentAudit audit, Optional<MomentTable> unshifted) {
        release = release(audit, unshifted);
        table = audit.table();
        side = audit.sums().left();
        rightSide = audit.sums().right();
        double[] summed = audit.sums().cells().values();
        for (int cell = 0; cell < summed.length; cell++) {
            if (Double.compare(summed[cell], table.cells().values()[cell]) != 0) {
                moved.set(cell);
            }
        }
        beforeMove = moved.stream().mapToDouble(cell -> summed[cell]).toArray();
        weights = audit.sums().weights();
        additions = audit.sums().additions();
        faultyColumns = audit.faultyColumns();
        int cols = table.cells().cols();
        inRange = table.isPlainlyInRange()
                || IntStream.range(0, table.cells().values().length)
                        .noneMatch(cell -> table.isOutOfRange(cell / cols, cell % cols));
    }

    /** The left side stands for both, since only symmetric tables are multiplied with. */
    public MomentSide side() {
        return side;
    }

    /** The sums as the pass left them, to which appended rows can be added. The total needs an audit of its own. */
    public MomentSums sums() {
        double[] cells = table.cells().values().clone();
        for (int cell = moved.nextSetBit(0), i = 0; cell >= 0; cell = moved.nextSetBit(cell + 1)) {
            cells[cell] = beforeMove[i++];
        }
        return new MomentSums(
                side,
                rightSide,
                weights,
                new Matrix(table.cells().rows(), table.cells().cols(), cells),
                additions);
    }

    /** Whether the sums of appended rows may be added to its {@link #sums}. Otherwise all the rows must be summed again. */
    public boolean takesMoreRows() {
        return additions < MOST_ADDITIONS;
    }

    /** For a {@link KeptProduct} on one thread. It gives a row of the whole table, in an array that lasts until the next call. */
    public IntFunction<double[]> rowReader() {
        double[] row = new double[table.cells().cols()];
        return index -> {
            System.arraycopy(table.cells().values(), index * row.length, row, 0, row.length);
            return row;
        };
    }

    public Cleared release() {
        return release;
    }

    public boolean inRange() {
        return inRange;
    }

    /** The memory of this table and of its release, which share their cells if nothing was withheld. */
    public int bytes() {
        return (release.withholds() ? 2 : 1)
                        * Double.BYTES
                        * table.cells().rows()
                        * (table.cells().cols() + 6)
                + Double.BYTES * beforeMove.length
                + moved.size() / Byte.SIZE
                + (rightSide == side ? 0 : 8 * Double.BYTES * table.cells().cols());
    }

    private static Cleared release(MomentAudit audit, Optional<MomentTable> unshifted) {
        Suppression suppression = audit.conclude();
        MomentTable table = audit.table();
        int rows = table.cells().rows();
        int cols = table.cells().cols();
        double[] cells = table.cells().values().clone();
        double[] others = unshifted.orElse(table).cells().values();
        boolean whole = true;
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < cols; j++) {
                if (suppression.hides(i, j) || !Double.isFinite(others[i * cols + j])) {
                    cells[i * cols + j] = Double.NaN;
                    whole = false;
                }
            }
        }
        boolean anyRows = audit.sums().left().rows() > 0 && !Double.isNaN(cells[cells.length - 1]);
        MomentTable released = whole ? table : withheld(table, new Matrix(rows, cols, cells));
        return new Cleared(
                new MomentTable(
                        released.leftPivot(),
                        released.rightPivot(),
                        released.cells(),
                        MomentSizes.of(audit.sums(), released)),
                anyRows ? OptionalLong.of(audit.rules().threshold()) : OptionalLong.empty());
    }

    /** A pivot tells of its column's mean, so it goes with the column's sum. */
    static MomentTable withheld(MomentTable table, Matrix cells) {
        double[] left = table.leftPivot().values().clone();
        double[] right = table.rightPivot().values().clone();
        Arrays.setAll(left, i -> Double.isNaN(cells.get(i, right.length)) ? 0 : left[i]);
        Arrays.setAll(right, j -> Double.isNaN(cells.get(left.length, j)) ? 0 : right[j]);
        return new MomentTable(Matrix.row(left), Matrix.row(right), cells);
    }
}
