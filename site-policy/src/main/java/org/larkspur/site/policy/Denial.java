package org.larkspur.site.policy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;

/** Ends a check at the first thing that the policy does not admit. */
final class Denial extends RuntimeException {
    final Refusal refusal;

    Denial(Refusal refusal) {
        super(null, null, false, false);
        this.refusal = refusal;
    }

    /** Waits for the result of a pass. */
    static <T> T unlessDone(CompletableFuture<T> pass) {
        try {
            return pass.join();
        } catch (CompletionException failure) {
            throw new Denial(Declined.verdictOf(failure).answer() instanceof Refusal own ? own : Refusal.MALFORMED);
        }
    }

    static void unless(boolean admitted, Refusal otherwise) {
        if (!admitted) {
            throw new Denial(otherwise);
        }
    }
}
