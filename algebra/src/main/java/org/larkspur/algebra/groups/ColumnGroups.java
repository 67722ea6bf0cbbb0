package org.larkspur.algebra.groups;

import java.util.Comparator;
import java.util.List;

/**
 * What a site tells of one column in a cohort. It holds no count. A value that lies in no piece does not occur.
 *
 * @param pieces in the order of their values, and then the missing cells
 * @param fill the certified one, which a few gaps must take and many may. It is NaN where there is none, and where the sites disagree
 * @param summable whether the column and its square may be summed, once its gaps are filled
 */
public record ColumnGroups(List<GroupPiece> pieces, Gaps gaps, double fill, boolean summable) {
    /** How many cells are missing. Of several sites, the last of their constants holds. */
    public enum Gaps {
        NONE,
        /** Enough to be counted, and to be filled with any number. */
        MANY,
        FEW
    }

    public ColumnGroups {
        pieces = pieces.stream()
                .sorted(Comparator.comparingDouble(GroupPiece::floor).thenComparingDouble(GroupPiece::high))
                .toList();
    }
}
