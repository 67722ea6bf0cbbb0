package org.larkspur.planner;

/** A shortcut that a run does without. A run that finds its shortcut unsafe is void, and the script starts again. */
public enum Deoptimization {
    /** Masks stay weights, no row is skipped for them, and no weight is moved. */
    KEEP_MASKS,
    /** Wide operands are built as the script wrote them, though the sites then cannot stack them. */
    KEEP_OPERANDS,
    /** Sums of products are not fused, so the values that a loop carries are kept. */
    KEEP_PRODUCTS;

    public Needed needed() {
        return new Needed(this);
    }

    /** Ends a run that should have had a deoptimization. */
    public static final class Needed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final Deoptimization deoptimization;

        private Needed(Deoptimization deoptimization) {
            super(deoptimization.name(), null, false, false);
            this.deoptimization = deoptimization;
        }

        public Deoptimization deoptimization() {
            return deoptimization;
        }
    }
}
