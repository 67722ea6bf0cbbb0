package org.larkspur.ingest;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.input.UnsynchronizedBufferedReader;

/**
 * The text of a file of one column, in which an empty line is a missing cell. So CR CR LF is given as one line end. Empty
 * lines at the file's end may be missing cells or nothing, and only its owner knows which.
 */
final class OneColumnText extends Reader {
    private static final int NOTHING = -2;

    private final Reader text;
    private final boolean keepsLastLines;
    private final boolean counted;
    private boolean leftOutLines;
    private long lineEnds;
    private int held = NOTHING;

    OneColumnText(Reader text, Format format) {
        this.text = new UnsynchronizedBufferedReader(text);
        this.keepsLastLines = format.missing().contains("");
        this.counted = format.rows() != null;
    }

    @Override
    public int read(char[] into, int from, int length) throws IOException {
        for (int count = 0; count < length; count++) {
            if (held == NOTHING) {
                readPastLineEnds();
            }
            if (lineEnds > 0) {
                lineEnds--;
                into[from + count] = '\n';
            } else if (held < 0) {
                return count == 0 ? -1 : count;
            } else {
                into[from + count] = (char) held;
                held = NOTHING;
            }
        }
        return length;
    }

    private void readPastLineEnds() throws IOException {
        long returns = 0;
        for (held = text.read(); held == '\r' || held == '\n'; held = text.read()) {
            returns = held == '\r' ? returns + 1 : 0;
            lineEnds += held == '\n' ? 1 : 0;
        }
        lineEnds += returns;
        if (held < 0 && lineEnds > 1 && !keepsLastLines) {
            leftOutLines = true;
            lineEnds = 1;
        }
    }

    /** @param line the one after the last that was read */
    void requireClearEnd(long line) throws ImportException {
        if (leftOutLines && !counted) {
            throw new ImportException(
                    "it has one column, so the empty lines from line %d on may be missing cells. Delete them or, if they are, %s"
                            .formatted(line, Format.advice("missing", "[\"\"]")));
        }
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
