package org.larkspur.language;

import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;

/** An aggregate just as the script wrote it. Its operands may span sites that no single site could evaluate. */
public interface Demand {
    /** A {@link Fragment.Sums}, {@link Fragment.Extremes} or {@link Fragment.Cross}. */
    Fragment fragment();

    int line();

    /** Whether it lies beyond a branch that is not decided yet, so that the script may never use it. */
    boolean speculative();

    /** Hears, before the value, the likely size of the terms in each cell that has cancelled to a whole number. */
    default void balanced(Matrix sizes) {}

    void supply(Matrix value);

    /** The script fails with this, at the demand's line, if it turns out to use the aggregate. */
    void refuse(LarkspurException reason);
}
