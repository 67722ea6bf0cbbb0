package org.larkspur.planner;

import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/** The sites' answers to a {@link Question}, combined. */
public sealed interface Reply {
    record Value(Matrix cells) implements Reply {}

    record Table(MomentTable moments) implements Reply {}

    record Refused(LarkspurException reason) implements Reply {}
}
