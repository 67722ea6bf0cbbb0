package org.larkspur.accuracy;

import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** A replay with ranges has not got to the script's end, and so has checked nothing. Each caller must say what follows from that. */
final class UnfinishedReplay extends Exception {
    private static final long serialVersionUID = 1;
    private static final String UNKNOWN_AGGREGATE = "a second run of the script needed other aggregates";

    private UnfinishedReplay(LarkspurException reason) {
        super(reason);
    }

    /** Empty if the failure is a finding of the ranges. */
    static Optional<UnfinishedReplay> after(LarkspurException failure) {
        if (failure.code() != ErrorCode.LIMIT_EXCEEDED && !failure.getMessage().equals(UNKNOWN_AGGREGATE)) {
            return Optional.empty();
        }
        return Optional.of(new UnfinishedReplay(new LarkspurException(
                failure.code(),
                "the result's accuracy could not be checked: " + failure.getMessage(),
                failure.hint(),
                failure.line())));
    }

    /** For an aggregate that the script's own run did not ask for. */
    static LarkspurException unknownAggregate(int line) {
        return new LarkspurException(ErrorCode.NUMERICALLY_UNSTABLE, UNKNOWN_AGGREGATE, "Submit it again.", line);
    }

    LarkspurException reason() {
        return (LarkspurException) getCause();
    }
}
