package org.larkspur.gate;

import java.util.stream.IntStream;
import org.larkspur.kernels.scan.RowPanel;

/**
 * How an operand's columns lie in a panel: each is {@code scale * (cell - shift)}, or a constant. The arrays are for
 * reading only.
 *
 * @param positions for each of the operand's columns, the panel's column, or a negative number for a constant
 * @param scales for each of the operand's columns; for a constant, its value
 * @param shifts for each of the panel's columns, up to its stride
 * @param rawShifts likewise, the shifts that give back the dataset's own cells
 * @param dense the panel's columns whose zeros are not expected to vouch for their variety
 * @param split the shifts, as a sum over the rows takes them off
 */
public record PanelColumns(
        int[] positions, double[] scales, double[] shifts, double[] rawShifts, int[] dense, SplitShifts split) {
    public PanelColumns(int[] positions, double[] scales, double[] shifts, double[] rawShifts, int[] dense) {
        this(positions, scales, shifts, rawShifts, dense, SplitShifts.of(shifts, rawShifts));
    }

    /** A panel that holds the operand's columns in their order, but for a scale each. */
    public static PanelColumns scaledBy(double[] scales) {
        int cols = scales.length;
        int[] all = IntStream.range(0, cols).toArray();
        double[] zeros = new double[RowPanel.strideFor(cols)];
        return new PanelColumns(all, scales, zeros, zeros, all);
    }
}
