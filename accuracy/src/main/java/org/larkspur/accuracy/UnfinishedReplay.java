package org.larkspur.accuracy;

import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** A replay with ranges has not got to the script's end, and so has checked nothing. Each caller must say what follows from that. */
final class UnfinishedReplay extends Exception {
    private static final long serialVersionUID = 1;

    private UnfinishedReplay(LarkspurException reason) {
        super(reason);
    }

    static UnfinishedReplay stoppedBy(LarkspurException limit) {
        return new UnfinishedReplay(new LarkspurException(
                ErrorCode.LIMIT_EXCEEDED,
                "the result's accuracy could not be checked: " + limit.getMessage(),
                limit.hint(),
                limit.line()));
    }

    /** It has asked for an aggregate that the script's own run did not. */
    static UnfinishedReplay strayed(int line) {
        return new UnfinishedReplay(new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE,
                "the result's accuracy could not be checked: a second run of the script asked for other aggregates",
                "Submit it again.",
                line));
    }

    LarkspurException reason() {
        return (LarkspurException) getCause();
    }
}
