package org.larkspur.ingest;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Optional;

/** Cuts delimited text into pieces that can be parsed apart, since each ends with a line end that is outside all quotes. */
final class WholeLines implements Batches<String> {
    /** Text that cannot be decoded is noticed within so many characters of the last that could. */
    private static final int READ = 4000;

    /** The parser takes no cell that is this long, so a quote that stays open need not be followed further. */
    private static final int LONGEST_QUOTE = 21_000_000;

    private final Reader text;
    private final char separator;
    private final int length;
    private char[] buffer;
    private int filled;
    private boolean ended;
    private IOException failure;

    /** @param length of a piece, roughly */
    WholeLines(Reader text, char separator, int length) {
        this.text = text;
        this.separator = separator;
        this.length = length;
        this.buffer = new char[length];
    }

    /** The lines above a failure come first, since they may have a fault of their own. */
    @Override
    public Optional<String> next() throws IOException {
        for (int wanted = length; ; wanted += wanted / 2 + 1) {
            fill(wanted);
            String read = new String(buffer, 0, filled);
            int end = ended ? filled : endOfLastLine(read);
            if (end > 0) {
                filled -= end;
                System.arraycopy(buffer, end, buffer, 0, filled);
                return Optional.of(read.substring(0, end));
            } else if (failure != null) {
                throw failure;
            } else if (ended) {
                return Optional.empty();
            }
        }
    }

    private void fill(int wanted) {
        buffer = buffer.length < wanted ? Arrays.copyOf(buffer, wanted) : buffer;
        try {
            while (filled < wanted && !ended && failure == null) {
                int count = text.read(buffer, filled, Math.min(READ, wanted - filled));
                ended = count < 0;
                filled += Math.max(0, count);
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    /** Zero if no line ends in it. */
    private int endOfLastLine(String read) {
        int end = 0;
        int outside = 0;
        for (int open = read.indexOf('"'); open >= 0; open = read.indexOf('"', Math.max(open + 1, outside))) {
            // A doubled quote closes and opens again. One in the midst of a plain cell is a character like any other.
            if (open == outside || beginsCell(open)) {
                end = Math.max(end, endOfLastLine(outside, open));
                outside = read.indexOf('"', open + 1) + 1;
                if (outside == 0) {
                    return filled - open > LONGEST_QUOTE ? filled : end;
                }
            }
        }
        return Math.max(end, endOfLastLine(outside, filled));
    }

    private int endOfLastLine(int from, int to) {
        for (int end = to; end > from; end--) {
            // A carriage return at the very end may be half of a line end.
            if (buffer[end - 1] == '\n' || (buffer[end - 1] == '\r' && end < filled)) {
                return end;
            }
        }
        return 0;
    }

    private boolean beginsCell(int quote) {
        for (int at = quote - 1; at >= 0 && buffer[at] != separator && buffer[at] != '\n' && buffer[at] != '\r'; at--) {
            if (buffer[at] > ' ') {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
