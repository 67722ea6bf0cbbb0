package org.larkspur.algebra;

import java.util.List;
import java.util.Optional;

/** A named failure, worded for the analyst: what went wrong, on which line, and what to try. It holds no data. */
public final class LarkspurException extends RuntimeException {
    public static final int NO_LINE = 0;

    private final ErrorCode code;
    private final int line;
    private final String hint;
    private final transient Optional<RefusalDetail> refusal;

    public LarkspurException(ErrorCode code, String message, String hint) {
        this(code, message, hint, NO_LINE);
    }

    public LarkspurException(ErrorCode code, String message, String hint, int line) {
        this(code, message, hint, line, Optional.empty());
    }

    public LarkspurException(ErrorCode code, String message, String hint, int line, Optional<RefusalDetail> refusal) {
        super(message, null, false, false);
        this.code = code;
        this.hint = hint;
        this.line = line;
        this.refusal = refusal;
    }

    /** The same failure, placed at a line of the script unless it has one already. */
    public LarkspurException at(int scriptLine) {
        return line == NO_LINE ? new LarkspurException(code, getMessage(), hint, scriptLine, refusal) : this;
    }

    /** The same refusal, traced to some columns. */
    public LarkspurException naming(List<RefusalDetail.Culprit> columns, String moreWords, String advice) {
        return new LarkspurException(
                code,
                getMessage() + moreWords,
                advice,
                line,
                refusal.map(old ->
                        new RefusalDetail(old.rule(), old.site(), old.otherSites(), old.canLeaveOut(), columns)));
    }

    /** The same refusal, which leaving out its sites would not mend. */
    public LarkspurException needingItsSites() {
        return new LarkspurException(
                code,
                getMessage(),
                hint,
                line,
                refusal.map(old -> new RefusalDetail(old.rule(), old.site(), old.otherSites(), false, old.columns())));
    }

    public Optional<RefusalDetail> refusal() {
        return refusal;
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
