package org.larkspur.cli.main;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.larkspur.cli.CommandFailure;

/** An interpreter for the tools in {@code verification/}. */
final class Python {
    private Python() {}

    /** The one on the PATH often differs from the system's, and the packages may be installed for either. */
    static String withSciPy() throws InterruptedException {
        List<String> candidates = Stream.of(System.getenv("LARKSPUR_PYTHON"), "python3", "/usr/bin/python3")
                .filter(Objects::nonNull)
                .toList();
        for (String python : candidates) {
            if (hasSciPy(python)) {
                return python;
            }
        }
        throw new CommandFailure(
                "found no Python 3 with NumPy and SciPy; install them, or name one in LARKSPUR_PYTHON");
    }

    private static boolean hasSciPy(String python) throws InterruptedException {
        try {
            ProcessBuilder probe = new ProcessBuilder(python, "-c", "import numpy, scipy");
            return probe.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }
}
