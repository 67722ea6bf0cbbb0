package org.larkspur.site.scan;

import java.util.List;

/**
 * A wide operand, divided into the columns that can be read straight off a panel and the rest. So a few engineered
 * features, or a column with missing cells, do not cost a job its place in the stack.
 */
record SplitOperand(List<SplitOperand.Folded> folded, List<SplitOperand.Piece> rest) {
    /** @param at the operand's column for each column of the view */
    record Folded(FoldedView view, int[] at) {}

    /** @param at the operand's column for each column of the piece */
    record Piece(Operand operand, int[] at) {}
}
