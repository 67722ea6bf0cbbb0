package org.larkspur.kernels.ring;

import java.nio.ByteBuffer;

/**
 * One site's part in multiplying a column of shared numbers by factors that only one of the two sites knows. Both lie from -1 to 1. It
 * takes two swaps of {@link SharedSigmoid#SUM_BYTES} a cell, and each message is uniform by itself.
 *
 * <ol>
 *   <li>The owner sends its factor f plus a mask a, and the other its share s plus a mask b.
 *   <li>The owner has f (s + b), and the other -(f + a) b. They open the sum for a {@link SharedRescaling}, whose mask takes in the -a b.
 * </ol>
 */
public final class SharedWeighing {
    /** The fraction bits of a factor. */
    public static final int BITS = SharedRescaling.DROPPED_BITS;

    /** What a site draws with the dealer for the two messages. */
    public record Masks(RingMatrix operands, RingMatrix products) {}

    private final boolean lends;
    private final SharedRescaling rescaling;

    /** The owner's factors, or the other's masks negated. */
    private RingMatrix multiplier;

    /** The owner's shares, which it adds to what it hears. */
    private RingMatrix kept;

    private RingMatrix sent;

    public SharedWeighing(boolean lends, SharedRescaling rescaling) {
        this.lends = lends;
        this.rescaling = rescaling;
    }

    /** The dealer's work: writes the lender's {@link SharedRescaling}. */
    public static void complete(SharedRescaling partners, Masks lender, Masks partner, ByteBuffer to) {
        RingMatrix masks = lender.operands.rowProducts(partner.operands);
        masks.negate();
        masks.add(lender.products);
        masks.add(partner.products);
        partners.complete(masks, to);
    }

    /** The owner's first message. */
    public RingMatrix maskedFactors(RingMatrix factors, RingMatrix shares, RingMatrix masks) {
        multiplier = factors;
        kept = shares;
        masks.add(factors);
        return masks;
    }

    /** The other site's. It overwrites the shares. */
    public RingMatrix maskedShares(RingMatrix shares, RingMatrix masks) {
        shares.add(masks);
        masks.negate();
        multiplier = masks;
        return shares;
    }

    /** The second message, from the peer's first, which it overwrites. */
    public RingMatrix maskedProducts(RingMatrix heard, RingMatrix masks) {
        if (kept != null) {
            heard.add(kept);
        }
        sent = masks;
        sent.add(heard.rowProducts(multiplier));
        multiplier = null;
        kept = null;
        if (lends) {
            SharedRescaling.lift(sent);
        }
        return sent;
    }

    /** This site's shares of the products, from the peer's second message, which it overwrites. */
    public RingMatrix shares(RingMatrix heard) {
        heard.add(sent);
        return rescaling.shares(heard, lends);
    }
}
