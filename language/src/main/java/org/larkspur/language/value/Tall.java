package org.larkspur.language.value;

/** A matrix with as many rows as there are borrowers, or the transpose of one. It is never held whole. */
public sealed interface Tall extends Value permits Rows, Filled {
    /** The length of the short side. */
    int width();

    boolean transposed();

    Tall turned();

    @Override
    default String description() {
        return transposed() ? "a " + width() + " x n matrix" : "an n x " + width() + " matrix";
    }
}
