package org.larkspur.cli;

import org.larkspur.algebra.ErrorCode;

/** How a command ends, for the scripts that call it. */
public enum Exit {
    OK(0),
    FAILED(1),
    USAGE(2),
    BAD_SCRIPT(3),
    REFUSED(4),
    UNSTABLE(5),
    UNAVAILABLE(6);

    private final int code;

    Exit(int code) {
        this.code = code;
    }

    public int code() {
        return code;
    }

    public static Exit of(ErrorCode error) {
        return switch (error) {
            case SCRIPT_ERROR, UNSUPPORTED -> BAD_SCRIPT;
            case ROW_DATA_RELEASE, TOO_FEW_ROWS, CROSS_SITE_ROWS, KEY_MISMATCH, POLICY_DENIED -> REFUSED;
            case NUMERICALLY_UNSTABLE -> UNSTABLE;
            case SITE_UNREACHABLE, VERSION_UNAVAILABLE -> UNAVAILABLE;
            case LIMIT_EXCEEDED, CANCELLED, INTERNAL -> FAILED;
        };
    }
}
