package org.larkspur.accuracy.loops;

import org.larkspur.algebra.Matrix;

/** Answers one run's gradients and losses. Its distinct points are numbered from 0, in the order in which it asks. */
interface LoopReplies {
    double[] gradient(int point, Matrix asked);

    double loss(int point, Matrix asked);
}
