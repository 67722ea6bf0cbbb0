package org.larkspur.accuracy;

import org.larkspur.language.Rounding;

/**
 * The rounding of a twin that takes no cancelled difference for exactly zero. If the script's result stands even so, it
 * does not matter whether its zeros are true ones. If it does not, only loud twins can tell.
 */
final class CancellationProbe implements Rounding {
    private final Noise noise;
    private boolean raised;

    CancellationProbe(Noise noise) {
        this.noise = noise;
    }

    @Override
    public double disturb(double value, double magnitude) {
        return noise.disturb(value, magnitude);
    }

    @Override
    public double cancelled(double operand) {
        raised = true;
        // A whole place might be just what the script itself has.
        return Math.ulp(operand) / (noise.twin() % 2 == 0 ? 3 : -3);
    }

    boolean raised() {
        return raised;
    }
}
