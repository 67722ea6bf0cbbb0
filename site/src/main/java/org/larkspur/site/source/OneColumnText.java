package org.larkspur.site.source;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.input.UnsynchronizedBufferedReader;

/**
 * The text of a file of one column, in which an empty line is a missing cell. So CR CR LF is given as one line end, and the empty
 * lines at the file's end are left out, unless the owner counts them as missing cells.
 */
final class OneColumnText extends Reader {
    private static final int NOTHING = -2;

    private final Reader text;
    private final boolean keepsLastLines;
    private boolean sawEmptyLine;
    private long lineEnds;
    private int held = NOTHING;

    OneColumnText(Reader text, Format format) {
        this.text = new UnsynchronizedBufferedReader(text);
        this.keepsLastLines = format.missing().contains("");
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
            if (sawEmptyLine) {
                throw new ImportException(
                        "it has one column, and the empty lines at its end may be missing cells, like those above. Delete them or, if they are, "
                                + Format.advice("missing", "[\"\"]"));
            }
            lineEnds = 1;
        }
        sawEmptyLine |= lineEnds > 1;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
