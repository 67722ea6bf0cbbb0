package org.larkspur.gate;

import java.util.Arrays;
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
 */
public record PanelColumns(int[] positions, double[] scales, double[] shifts, double[] rawShifts, int[] dense) {
    /** A panel that holds the operand itself. */
    public static PanelColumns identity(int cols) {
        int[] all = IntStream.range(0, cols).toArray();
        double[] ones = new double[cols];
        Arrays.fill(ones, 1);
        double[] zeros = new double[RowPanel.strideFor(cols)];
        return new PanelColumns(all, ones, zeros, zeros, all);
    }
}
