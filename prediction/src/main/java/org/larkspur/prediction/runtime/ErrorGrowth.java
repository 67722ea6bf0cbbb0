package org.larkspur.prediction.runtime;

/**
 * A bound on how much a {@link Recurrence} amplifies an error, whatever the gradient's Jacobian does between zero and the
 * greatest curvature. {@code docs/prediction.md} explains it. It is the product of two factors, each with a limit:
 *
 * <ul>
 *   <li><em>Overshoot</em> is what a fixed curvature can do. For plain descent, a changing one can do no more.
 *   <li><em>Resonance</em> is what a curvature can add by rising and falling, if momentum keeps an error oscillating.
 * </ul>
 */
final class ErrorGrowth {
    static final double MOST_OVERSHOOT = 10;

    /** It is reached only if the most extreme row sets every row's curvature, always in time with the error. */
    static final double MOST_RESONANCE = 2e4;

    /** The step size times the curvature, up to which a recurrence with momentum behaves as a damped oscillator does. */
    private static final double LONGEST_SMOOTH_STEP = 1.4;

    /** In a fit's first steps, errors have too short a past to tell momentum from a negative penalty. */
    private static final int AMBIGUOUS_STEPS = 3;

    private final double curvature;
    private double overshoot = 1;
    private double resonance = 1;
    private Update last;
    private boolean bounded = true;

    ErrorGrowth(double curvature) {
        this.curvature = curvature;
    }

    /** @param change by how much the logarithm of any row's slope can differ between the step's two ends */
    void add(Recurrence.Step step, double change) {
        Update update = step.update();
        // A fit's first step has no error to amplify, and each fit of a loop has its own bound.
        if (step.age() == 0) {
            overshoot = 1;
            resonance = 1;
            return;
        }
        // The updates whose radius is below any given one form a convex set, so the curvature's two extremes decide.
        // An error may start at any step, so a step that damps is given no credit.
        overshoot *= Math.max(1, Math.max(update.spectralRadius(0), update.spectralRadius(curvature)));
        if (update.hasMomentum()) {
            overshoot *= Math.max(1, (update.stepSize() * curvature + update.shrink()) / LONGEST_SMOOTH_STEP);
            resonance *= Math.exp(Math.max(0, change - harmlessChange(update, curvature)) / 4);
        }
        if (step.age() > AMBIGUOUS_STEPS && (update.hasMomentum() || last.hasMomentum())) {
            resonance *= Math.exp(changeOfSchedule(last, update));
        }
        bounded &= overshoot <= MOST_OVERSHOOT && resonance <= MOST_RESONANCE;
        last = update;
    }

    boolean isBounded() {
        return bounded;
    }

    /** The change in the logarithm of the curvature that one step's damping makes up for. */
    static double harmlessChange(Update update, double curvature) {
        return -2 * Math.log(Math.max(Math.abs(update.determinant(0)), Math.abs(update.determinant(curvature))));
    }

    /** A new step size, penalty or momentum can push an oscillating error as a new curvature does. */
    private double changeOfSchedule(Update before, Update after) {
        double ofRate = stiffness(after, after.rate() * curvature) / stiffness(before, before.rate() * curvature);
        double ofPenalty = stiffness(after, after.shrink()) / stiffness(before, before.shrink());
        return (Math.abs(Math.log(ofRate)) + Math.abs(Math.log(ofPenalty))) / 2
                + Math.abs(after.momentum() - before.momentum())
                + Math.abs((after.lastRate() - before.lastRate()) * curvature);
    }

    /** A pull that is far below the square of the damping makes nothing oscillate, so its changes do not count. */
    private static double stiffness(Update update, double pull) {
        return Math.abs(pull) + Math.pow(1 - update.momentum(), 2);
    }
}
