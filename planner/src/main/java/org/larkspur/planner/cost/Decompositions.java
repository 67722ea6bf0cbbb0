package org.larkspur.planner.cost;

import org.larkspur.language.Rehearsal;

/**
 * The time that a script's decompositions take at the coordinator. It grows with the cube of the columns, and so outweighs all
 * else in a wide job. No choice of the planner's changes it. {@code journal/7703} has the measurements.
 */
public final class Decompositions {
    private Decompositions() {}

    /** Each perturbed run decomposes its own matrices. */
    public static double seconds(Rehearsal rehearsal, long passes) {
        double nanos = rehearsal.centralOperators().stream()
                .mapToDouble(operator -> operator.count() * nanosOf(operator))
                .sum();
        return (1 + Load.perturbedRunsFor(passes)) * nanos / 1e9;
    }

    /** A decomposition with several results is charged to its values. */
    private static double nanosOf(Rehearsal.CentralOperator operator) {
        Rehearsal.Origin result = operator.origin();
        double cube = Math.pow(result.rows(), 3);
        return switch (result.name()) {
            case "eigenvalues", "singular values" -> 1.5 * cube;
            case "inv", "inverse" -> 1.3 * cube;
            case "solve" -> cube * (0.3 + (double) result.cols() / result.rows());
            case "cholesky" -> 0.2 * cube;
            case "det" ->
                operator.inputs().stream()
                        .mapToDouble(square -> 0.3 * Math.pow(square.rows(), 3))
                        .max()
                        .orElse(0);
            default -> 0;
        };
    }
}
