package org.larkspur.accuracy.proof;

import java.util.Arrays;

/**
 * The latest of a sequence of vectors that began at rest at zero.
 *
 * @param next where momentum alone would carry it
 * @param surprise how far it is from where momentum would have carried the one before
 */
@SuppressWarnings("ArrayRecordComponent")
record Course(double[] latest, double[] next, double surprise) {
    static final Course START = new Course(new double[0], new double[0], 0);

    Course then(double[] found, double momentum) {
        double[] onward = Arrays.copyOf(latest, found.length);
        double[] unforeseen = Arrays.copyOf(next, found.length);
        for (int cell = 0; cell < found.length; cell++) {
            onward[cell] = found[cell] + momentum * (found[cell] - onward[cell]);
            unforeseen[cell] -= found[cell];
        }
        return new Course(found, onward, Norms.of(unforeseen));
    }

    double length() {
        return Norms.of(latest);
    }

    double lengthOfNext() {
        return Norms.of(next);
    }
}
