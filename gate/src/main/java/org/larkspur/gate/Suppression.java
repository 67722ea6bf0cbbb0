package org.larkspur.gate;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chooses what to withhold from a table of moments. Blanking the failed cells is not enough: the cells of a one-hot block
 * add up to their margin, so one blank is a subtraction away. A failed cell therefore takes its sparser column with it,
 * and a column its whole block. A failed cell of two dense columns goes alone.
 */
final class Suppression {
    private final MomentSums sums;
    private final int width;
    private final BitSet cells = new BitSet();
    private final BitSet left = new BitSet();
    private final BitSet right;

    Suppression(MomentSums sums) {
        this.sums = sums;
        this.width = sums.cells().cols();
        this.right = sums.symmetric() ? left : new BitSet();
    }

    void cellFails(int i, int j) {
        cells.set(i * width + j);
        if (sums.symmetric()) {
            cells.set(j * width + i);
        }
    }

    /** Called once all the failed cells are known. */
    void cover(IntPredicate leftFails, IntPredicate rightFails) {
        int leftOnes = sums.left().ones();
        int rightOnes = sums.right().ones();
        IntStream.rangeClosed(0, leftOnes)
                .filter(i -> leftFails.test(i) || failed(i, rightOnes) || (sums.symmetric() && failed(i, i)))
                .forEach(left::set);
        IntStream.rangeClosed(0, rightOnes)
                .filter(j -> rightFails.test(j) || failed(leftOnes, j))
                .forEach(right::set);
        if (left.get(leftOnes) || right.get(rightOnes)) {
            left.set(0, leftOnes + 1);
            right.set(0, rightOnes + 1);
        }
        cells.stream().forEach(cell -> hideSparser(cell / width, cell % width));
        hideBlocks(sums.left(), left);
        hideBlocks(sums.right(), right);
    }

    private boolean failed(int i, int j) {
        return cells.get(i * width + j);
    }

    private void hideSparser(int i, int j) {
        if (left.get(i) || right.get(j)) {
            return;
        }
        if (sums.left().profile().nonZero(i) <= sums.right().profile().nonZero(j)) {
            left.set(i, sums.left().sparse(i));
        } else {
            right.set(j, sums.right().sparse(j));
        }
    }

    /** A block is a run of adjacent columns that have, between them, exactly one cell that is not zero for each row. */
    private static void hideBlocks(MomentSide side, BitSet hidden) {
        BitSet causes = (BitSet) hidden.clone();
        int end = 0;
        long filled = 0;
        for (int start = 0; start < side.ones(); start++) {
            while (end < side.ones() && filled < side.rows()) {
                filled += side.profile().nonZero(end++);
            }
            int cause = causes.nextSetBit(start);
            if (filled == side.rows() && cause >= 0 && cause < end) {
                IntStream.range(start, end)
                        .filter(col -> side.profile().nonZero(col) > 0)
                        .forEach(hidden::set);
            }
            filled -= side.profile().nonZero(start);
        }
    }

    boolean hides(int i, int j) {
        return left.get(i) || right.get(j) || failed(i, j);
    }
}
