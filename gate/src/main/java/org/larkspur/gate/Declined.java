package org.larkspur.gate;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.larkspur.algebra.fragment.Refusal;
import org.slf4j.LoggerFactory;

/** Ends a fragment's evaluation early, with a verdict that holds no aggregate. */
public final class Declined extends RuntimeException {
    private final transient Verdict verdict;

    private Declined(Verdict verdict) {
        super(null, null, false, false);
        this.verdict = verdict;
    }

    public static Declined because(Refusal refusal) {
        return new Declined(new Verdict.Refused(refusal));
    }

    public static Declined forgotten() {
        return new Declined(new Verdict.Forgotten());
    }

    public Verdict verdict() {
        return verdict;
    }

    /** The verdict for any failure. Only its type and place are logged, since a message might hold a value. */
    public static Verdict verdictOf(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof Declined declined) {
            return declined.verdict;
        }
        if (!(cause instanceof CancellationException)) {
            LoggerFactory.getLogger(Declined.class)
                    .error("A fragment failed: {} at {}", cause.getClass().getName(), List.of(cause.getStackTrace()));
        }
        return new Verdict.Refused(cause instanceof OutOfMemoryError ? Refusal.TOO_LARGE : Refusal.MALFORMED);
    }
}
