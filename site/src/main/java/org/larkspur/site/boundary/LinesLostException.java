package org.larkspur.site.boundary;

import java.io.IOException;

/** Both copies of the log were read, and neither has a line that was certainly written. */
public final class LinesLostException extends IOException {
    private static final long serialVersionUID = 1L;

    LinesLostException(String what) {
        super(what + ". " + RecordedLoss.ADVICE);
    }
}
