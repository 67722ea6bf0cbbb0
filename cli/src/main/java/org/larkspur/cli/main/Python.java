package org.larkspur.cli.main;

import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Installation;

/** Runs the Python that ships with the command: the client, and the tools in {@code verification/}. */
final class Python {
    private Python() {}

    /**
     * @param packages those that it imports, with commas between them
     * @param folder where the module lies, within the installation
     */
    static ProcessBuilder module(String packages, String folder, String module, List<String> arguments)
            throws InterruptedException {
        ProcessBuilder builder =
                new ProcessBuilder(Stream.concat(Stream.of(with(packages), "-m", module), arguments.stream())
                        .toList());
        builder.environment()
                .merge(
                        "PYTHONPATH",
                        Installation.home().resolve(folder).toString(),
                        (theirs, ours) -> ours + File.pathSeparator + theirs);
        return builder;
    }

    /** The one on the PATH often differs from the system's, and the packages may be installed for either. */
    private static String with(String packages) throws InterruptedException {
        List<String> candidates = Stream.of(System.getenv("LARKSPUR_PYTHON"), "python3", "/usr/bin/python3")
                .filter(Objects::nonNull)
                .toList();
        for (String python : candidates) {
            if (has(python, packages)) {
                return python;
            }
        }
        throw new CommandFailure(
                "found no Python 3 with " + packages + "; install what it lacks, or name one in LARKSPUR_PYTHON");
    }

    private static boolean has(String python, String packages) throws InterruptedException {
        try {
            ProcessBuilder probe = new ProcessBuilder(python, "-c", "import " + packages);
            return probe.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }
}
