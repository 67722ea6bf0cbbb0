package org.larkspur.planner;

/** A shortcut that a run does without. A run that finds its shortcut unsafe is void, and the script starts again. */
public enum Deoptimization {
    /** Masks stay weights, no row is skipped for them, and no weight is moved. */
    KEEP_MASKS,
    /** Wide operands are built as the script wrote them, though the sites then cannot stack them. */
    KEEP_OPERANDS,
    /** The accuracy check's twins are evaluated at every site. */
    FULL_TWIN,
    /** The accuracy check tells true zeros and ties from those of rounding, by twins with far larger rounding errors. */
    LOUD_TWINS,
    /** The accuracy check has two twins, in which sums within a row come out a little high and a little low. */
    LEANING_TWINS;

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
