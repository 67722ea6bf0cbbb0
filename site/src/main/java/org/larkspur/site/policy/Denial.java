package org.larkspur.site.policy;

import org.larkspur.algebra.fragment.Refusal;

/** Ends a check at the first thing that the policy does not admit. */
final class Denial extends RuntimeException {
    final Refusal refusal;

    Denial(Refusal refusal) {
        super(null, null, false, false);
        this.refusal = refusal;
    }

    static void unless(boolean admitted, Refusal otherwise) {
        if (!admitted) {
            throw new Denial(otherwise);
        }
    }
}
