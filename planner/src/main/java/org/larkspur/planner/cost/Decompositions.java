package org.larkspur.planner.cost;

import org.larkspur.language.Rehearsal;

/**
 * The time that a script's decompositions take at the coordinator. It grows with the cube of the columns, and so outweighs all
 * else in a wide job. No choice of the planner's changes it. {@code journal/7703} has the measurements.
 */
public final class Decompositions {
    /** In nanoseconds, for the cube of the rows. */
    private static final double INVERSE = 1.3;

    private Decompositions() {}

    /** The script's own run, each perturbed run and the replay that follows ranges all decompose their own matrices. */
    public static double seconds(Rehearsal rehearsal, long passes) {
        int runs = 2 + Load.perturbedRunsFor(passes);
        return rehearsal.centralOperators().stream()
                .mapToDouble(operator -> operator.count() * nanosOf(operator, runs) / 1e9)
                .sum();
    }

    /** A decomposition with several results is charged to its values. The range of a solution takes an inverse. */
    private static double nanosOf(Rehearsal.CentralOperator operator, int runs) {
        Rehearsal.Origin result = operator.origin();
        double cube = Math.pow(result.rows(), 3);
        return switch (result.name()) {
            case "eigenvalues", "singular values" -> runs * 1.3 * cube;
            case "inv", "inverse" -> runs * INVERSE * cube;
            case "solve" -> cube * (runs * (0.3 + (double) result.cols() / result.rows()) + INVERSE);
            case "cholesky" -> runs * 0.15 * cube;
            case "det" ->
                operator.inputs().stream()
                        .mapToDouble(square -> (runs * 0.3 + INVERSE) * Math.pow(square.rows(), 3))
                        .max()
                        .orElse(0);
            default -> 0;
        };
    }
}
