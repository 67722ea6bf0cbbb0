package org.larkspur.coordinator.sums;

import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;

/** One lender's joined sum, with the variance of the noise that its protocol has put into each cell. */
public record NoisyCells(Cells cells, Matrix variances) implements Answer.StandIn {}
