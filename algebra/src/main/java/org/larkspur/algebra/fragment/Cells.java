package org.larkspur.algebra.fragment;

import org.larkspur.algebra.Matrix;

/** The answer to every fragment but {@link Fragment.Moments}. */
public record Cells(Matrix values) implements Partial {}
