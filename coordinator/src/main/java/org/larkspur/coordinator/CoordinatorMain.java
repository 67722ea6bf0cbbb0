package org.larkspur.coordinator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.larkspur.protocol.FatalErrors;

/** Runs a coordinator until the process is stopped. Its one argument is the {@link CoordinatorConfig} file. */
public final class CoordinatorMain {
    private static final String LOG_SETTINGS = "logback.configurationFile";

    private CoordinatorMain() {}

    public static void main(String[] args) throws InterruptedException {
        if (args.length != 1) {
            System.err.println("usage: CoordinatorMain <config.json>");
            System.exit(2);
        }
        System.getProperties().putIfAbsent(LOG_SETTINGS, "org/larkspur/coordinator/logback.xml");
        FatalErrors.install();
        FatalErrors.lingerOnAFullHeap(Duration.ofSeconds(5));
        try { // There is no orderly way out: all that matters is in the ledger, so a stop may as well be a crash.
            CoordinatorNode.serve(Path.of(args[0]));
        } catch (IOException | RuntimeException e) {
            System.err.println("error: the coordinator cannot start: " + e);
            System.exit(1);
        }
    }
}
