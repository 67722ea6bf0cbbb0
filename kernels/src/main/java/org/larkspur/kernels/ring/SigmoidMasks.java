package org.larkspur.kernels.ring;

/**
 * What one site puts on its three messages for a block of a {@link SharedSigmoid}. The dealer draws the same, and the other site
 * cannot.
 */
public record SigmoidMasks(RingMatrix scores, RingMatrix values, RingMatrix sums) {}
