package org.larkspur.language;

/**
 * How near the cells of one operation at the centre are to its discontinuities.
 *
 * @param least the smallest distance that is not zero, or infinity
 * @param tied the sum of the sizes of the cells that lie exactly on one, other than whole numbers
 */
public record Margin(double least, double tied) {}
