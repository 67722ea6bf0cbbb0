package org.larkspur.kernels.scan;

/** Tells weights under which a sum's terms may repeat, as a flag's do, from those of which nearly each row has its own. */
public final class FewValues {
    private static final int LOOKED_AT = 32;
    private static final int ALWAYS_FEW = 4;
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private FewValues() {}

    /** Whether the first weights that are not zero have at most half as many magnitudes. Those are counted by a hash of six bits. */
    public static boolean areIn(double[] weights, int count) {
        long hashes = 0;
        int seen = 0;
        for (int i = 0; i < count && seen < LOOKED_AT; i++) {
            if (weights[i] != 0) {
                hashes |= 1L << ((Double.doubleToRawLongBits(Math.abs(weights[i])) * GOLDEN_RATIO) >>> (Long.SIZE - 6));
                seen++;
            }
        }
        return Long.bitCount(hashes) <= Math.max(ALWAYS_FEW, seen / 2);
    }
}
