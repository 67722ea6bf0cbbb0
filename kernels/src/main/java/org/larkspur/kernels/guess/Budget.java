package org.larkspur.kernels.guess;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a guess is worth another pass. A guess may spend a small share of what stepping would cost. After that
 * it goes on only while, at its recent pace, finishing is clearly cheaper than stepping. Costs are in gradients.
 */
final class Budget {
    private static final int PASS = 3;
    private static final int STEP = PASS + 2;

    // Shares of the cost of stepping.
    private static final double ADVANCE = 0.1;
    private static final double MOST_TO_FINISH = 0.6;

    /** The pace is that of so many passes. */
    private static final int RECENT = 4;

    /** The total cost after a pass, and the correct digits that the guess was thought to have then. */
    private record Progress(int spent, double digits) {}

    private final double wantedDigits;
    private final List<Progress> history = new ArrayList<>();
    private int spent;

    Budget(double target) {
        wantedDigits = digits(target);
    }

    /** Records a pass, and the relative error that is thought to be left after it. */
    void spend(int gradients, double error) {
        spent += PASS + gradients;
        history.add(new Progress(spent, digits(error)));
    }

    /** Whether to evaluate so many gradients next, for a loop of so many steps. */
    boolean allows(int gradients, int steps) {
        double stepping = (double) STEP * steps;
        int afterNext = spent + PASS + gradients;
        if (afterNext <= ADVANCE * stepping || history.size() < 2) { // the first pass measures no error
            return true;
        }
        Progress now = history.getLast();
        Progress earlier = history.get(Math.max(0, history.size() - 1 - RECENT));
        double pace = (now.digits - earlier.digits) / (now.spent - earlier.spent);
        return afterNext <= stepping && now.digits + pace * MOST_TO_FINISH * stepping >= wantedDigits;
    }

    private static double digits(double error) {
        return -StrictMath.log10(Math.clamp(error, 1e-16, 1));
    }
}
