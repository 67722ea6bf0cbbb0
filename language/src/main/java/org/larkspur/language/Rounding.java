package org.larkspur.language;

/** Disturbs central arithmetic as another order of operations might have. The accuracy check's twins use it. */
@FunctionalInterface
public interface Rounding {
    Rounding NONE = (value, magnitude) -> value;

    /** @param magnitude the size of the terms that were added up to give {@code value} */
    double disturb(double value, double magnitude);
}
