package org.larkspur.coordinator.recovery;

import java.util.List;
import org.larkspur.language.Execution;

/** The last lines of a job that has not completed. No check has vouched for their digits, so each is marked as in doubt. */
public final class PrintedSoFar {
    private static final int MOST_LINES = 20;
    private static final int MOST_CHARACTERS_OF_A_LINE = 500;

    private volatile List<String> lines = List.of();

    /** On the script's own thread. */
    public void lookAt(Execution script) {
        lines = script.lastPrinted(MOST_LINES).stream()
                .map(line -> "? "
                        + (line.length() > MOST_CHARACTERS_OF_A_LINE
                                ? line.substring(0, MOST_CHARACTERS_OF_A_LINE) + " ..."
                                : line))
                .toList();
    }

    public List<String> lines() {
        return lines;
    }
}
