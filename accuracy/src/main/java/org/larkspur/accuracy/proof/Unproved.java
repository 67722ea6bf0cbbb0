package org.larkspur.accuracy.proof;

/** The proof does not cover this run. Its message ends the sentence "The loop is stepped, since ...", and holds no data. */
public final class Unproved extends RuntimeException {
    public Unproved(String reason) {
        super(reason, null, false, false);
    }

    public static void unless(boolean condition, String reason) {
        if (!condition) {
            throw new Unproved(reason);
        }
    }
}
