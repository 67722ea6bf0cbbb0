package org.larkspur.kernels.ring;

import java.util.function.Consumer;

/**
 * What one site puts on its three messages for a block of a {@link SharedSigmoid}. The dealer draws the same, and the other site
 * cannot.
 */
public record SigmoidMasks(RingMatrix scores, RingMatrix values, RingMatrix sums) {
    /** @param stream overwrites a matrix with uniform cells */
    public static SigmoidMasks draw(int rows, Consumer<RingMatrix> stream) {
        SigmoidMasks masks = new SigmoidMasks(
                new RingMatrix(rows, 1), new RingMatrix(rows, SharedSigmoid.POINTS), new RingMatrix(rows, 1));
        stream.accept(masks.scores);
        stream.accept(masks.values);
        stream.accept(masks.sums);
        return masks;
    }
}
