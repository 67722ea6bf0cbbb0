package org.larkspur.algebra;

/** A named failure, worded for the analyst: what went wrong, on which line, and what to try. It holds no data. */
public final class LarkspurException extends RuntimeException {
    public static final int NO_LINE = 0;

    private final ErrorCode code;
    private final int line;
    private final String hint;

    public LarkspurException(ErrorCode code, String message, String hint) {
        this(code, message, hint, NO_LINE);
    }

    public LarkspurException(ErrorCode code, String message, String hint, int line) {
        super(message, null, false, false);
        this.code = code;
        this.hint = hint;
        this.line = line;
    }

    /** The same failure, placed at a line of the script unless it has one already. */
    public LarkspurException at(int scriptLine) {
        return line == NO_LINE ? new LarkspurException(code, getMessage(), hint, scriptLine) : this;
    }

    public ErrorCode code() {
        return code;
    }

    public int line() {
        return line;
    }

    public String hint() {
        return hint;
    }
}
