package org.larkspur.algebra;

/** Every way in which a job can fail. The names are part of the public API. */
public enum ErrorCode {
    SCRIPT_ERROR,
    UNSUPPORTED,
    ROW_DATA_RELEASE,
    TOO_FEW_ROWS,
    CROSS_SITE_ROWS,
    KEY_MISMATCH,
    POLICY_DENIED,
    NUMERICALLY_UNSTABLE,
    SITE_UNREACHABLE,
    VERSION_UNAVAILABLE,
    LIMIT_EXCEEDED,
    CANCELLED,
    INTERNAL
}
