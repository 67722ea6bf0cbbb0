package org.larkspur.language.value;

import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** The failures that operations share. The machine adds the line. */
public final class Errors {
    public static final String CHECK_SHAPES = "Check the shapes with nrow and ncol; a t() may be missing.";

    private Errors() {}

    public static LarkspurException script(String message, String hint) {
        return new LarkspurException(ErrorCode.SCRIPT_ERROR, message, hint);
    }

    public static LarkspurException unsupported(String what, String hint) {
        return new LarkspurException(ErrorCode.UNSUPPORTED, what + " is not implemented", hint);
    }

    public static LarkspurException limit(String message, String hint) {
        return new LarkspurException(ErrorCode.LIMIT_EXCEEDED, message, hint);
    }

    public static LarkspurException shapes(String operation, Value left, Value right) {
        return script(
                "%s cannot combine %s with %s".formatted(operation, left.description(), right.description()),
                CHECK_SHAPES);
    }

    public static boolean isOfShapes(LarkspurException failure) {
        return CHECK_SHAPES.equals(failure.hint());
    }

    public static LarkspurException releasesRows(String operation) {
        return new LarkspurException(
                ErrorCode.ROW_DATA_RELEASE,
                operation + " would need a value with one row for each borrower to leave the sites",
                "Aggregate it first, as with sum, colMeans or t(X) %*% y.");
    }

    public static LarkspurException addressesRows(String what) {
        return new LarkspurException(
                ErrorCode.ROW_DATA_RELEASE,
                what + " picks out rows by their position",
                "Choose rows by their values, as with removeEmpty(target=X, margin=\"rows\", select=X[,1] > 0).");
    }
}
