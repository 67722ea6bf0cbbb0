package org.larkspur.language;

import org.larkspur.algebra.fragment.Fragment;

/** Disturbs central arithmetic as another order of operations might have. The accuracy check's twins use it. */
@FunctionalInterface
public interface Rounding {
    Rounding NONE = (value, magnitude) -> value;

    /** @param magnitude the size of the terms that were added up to give {@code value} */
    double disturb(double value, double magnitude);

    /** What becomes of a difference that is exactly zero, although its operands may have been rounded. */
    default double cancelled(double operand) {
        return 0;
    }

    /** The rounding of one aggregate, which need not be that of another with the same value. */
    default Rounding of(Fragment aggregate) {
        return this;
    }
}
