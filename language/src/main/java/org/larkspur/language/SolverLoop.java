package org.larkspur.language;

import java.util.Set;

/**
 * A loop of conjugate gradient, of which the rest of the script sees only the last iterate. Wherever it converges, it does so on the
 * solution of one linear system.
 *
 * @param lines those of its steps, on which nothing else is written
 * @param lineOfDirection where the next direction is made, which vanishes as the loop converges
 */
public record SolverLoop(Set<Integer> lines, int lineOfDirection) {}
