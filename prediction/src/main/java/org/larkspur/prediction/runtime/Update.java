package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * How one iteration passes errors on. With {@code d} for the error in the coefficients and {@code e} for that in the
 * gradient, the next error is
 *
 * <pre>d - shrink * d + momentum * (d - last d) - rate * e + lastRate * last e</pre>
 *
 * <p>All four numbers are scalars. That covers descent with a ridge penalty, heavy-ball momentum and Nesterov's, with any
 * schedule of steps.
 */
record Update(double shrink, double momentum, double rate, double lastRate) {
    /** Plain descent has only the first two terms. */
    private static final int TERMS_OF_DESCENT = 2;

    /** A term that the earlier ones explain but for this share of it differs from them only by rounding. */
    private static final double LEAST_INDEPENDENCE = 1e-3;

    /** The errors that an update starts from. */
    record State(double[] deviation, double[] lastDeviation, double[] error, double[] lastError) {
        static State none(int size) {
            double[] zero = new double[size];
            return new State(zero, zero, zero, zero);
        }

        State then(double[] nextDeviation, double[] nextError) {
            return new State(nextDeviation, deviation, nextError, error);
        }
    }

    /** The simplest update that leads from the state to the next deviation, if any does so to within rounding. */
    static Optional<Update> fit(State state, double[] next, double rounding) {
        List<double[]> terms = List.of(
                Vectors.scaled(-1, state.deviation),
                Vectors.scaled(-1, state.error),
                Vectors.plus(state.deviation, -1, state.lastDeviation),
                state.lastError);
        // Least squares by Gram-Schmidt. Each orthonormal vector is kept with its weights on the terms.
        List<double[]> units = new ArrayList<>();
        List<double[]> weightsOfUnits = new ArrayList<>();
        double[] unexplained = Vectors.plus(next, -1, state.deviation);
        double[] solution = new double[terms.size()];
        for (int term = 0; term < terms.size(); term++) {
            double[] rest = terms.get(term).clone();
            double[] weights = new double[terms.size()];
            weights[term] = 1;
            for (int unit = 0; unit < units.size(); unit++) {
                double overlap = Vectors.dot(units.get(unit), rest);
                Vectors.addTo(rest, -overlap, units.get(unit));
                Vectors.addTo(weights, -overlap, weightsOfUnits.get(unit));
            }
            double length = Vectors.norm(rest);
            if (length > LEAST_INDEPENDENCE * Vectors.norm(terms.get(term))) {
                units.add(Vectors.scaled(1 / length, rest));
                weightsOfUnits.add(Vectors.scaled(1 / length, weights));
                double share = Vectors.dot(units.getLast(), unexplained);
                Vectors.addTo(unexplained, -share, units.getLast());
                Vectors.addTo(solution, share, weightsOfUnits.getLast());
            }
            if (term + 1 >= TERMS_OF_DESCENT && Vectors.norm(unexplained) <= rounding) {
                return Optional.of(new Update(solution[0], solution[2], solution[1], solution[3]));
            }
        }
        return Optional.empty();
    }

    boolean hasMomentum() {
        return momentum != 0 || lastRate != 0;
    }

    /** The factor by which errors would grow in each step, if both it and this curvature stayed as they are. */
    double spectralRadius(double curvature) {
        double halfTrace = (1 - shrink + momentum - rate * curvature) / 2;
        double determinant = determinant(curvature);
        return halfTrace * halfTrace < determinant
                ? Math.sqrt(determinant)
                : Math.abs(halfTrace) + Math.sqrt(halfTrace * halfTrace - determinant);
    }

    /** The share of an oscillation's energy that is left after a step, under this curvature. */
    double determinant(double curvature) {
        return momentum - lastRate * curvature;
    }

    /** The script's own step size. Looking ahead adds as much to the rate as it does to the last rate. */
    double stepSize() {
        return rate - lastRate;
    }
}
