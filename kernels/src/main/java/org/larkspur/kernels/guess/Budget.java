package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a guess is worth another pass. A guess may spend a small share of what stepping would cost, and earns
 * more with each digit that it gains. Costs are in gradients.
 */
final class Budget {
    private static final int PASS = 3;
    private static final int STEP = PASS + 2;

    /** Shares of the cost of stepping. */
    private static final double ADVANCE = 0.08;

    private static final double PER_DIGIT = 0.035;

    /** A guess has stalled if so many passes have not halved its error. */
    private static final int PATIENCE = 3;

    private final List<Double> errors = new ArrayList<>();
    private int spent;

    /** Records a pass, and the relative error that is thought to be left after it. */
    void spend(int gradients, double error) {
        spent += PASS + gradients;
        errors.add(Math.min(1, error));
    }

    /** Whether to evaluate so many gradients next, for a loop of so many steps. */
    boolean allows(int gradients, int steps) {
        double share = (spent + PASS + gradients) / ((double) STEP * steps);
        if (share <= ADVANCE || errors.size() < 2) { // the first pass measures no error
            return true;
        }
        double error = errors.getLast();
        boolean stalled = errors.size() > PATIENCE && error > errors.get(errors.size() - 1 - PATIENCE) / 2;
        return !stalled && share <= ADVANCE - PER_DIGIT * StrictMath.log10(error);
    }
}
