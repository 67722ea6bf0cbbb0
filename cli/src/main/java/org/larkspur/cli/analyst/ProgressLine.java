package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.RemoteJob;

/** Shows a job's progress: rewritten in place on a terminal, and a line now and then anywhere else. */
public final class ProgressLine {
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter screen;

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again where there is no terminal.
    private final boolean terminal =
            System.console() != null && System.console().isTerminal();

    public ProgressLine(PrintWriter screen) {
        this.screen = screen;
    }

    public RemoteJob awaitEnd(ApiClient api, String id) throws IOException, InterruptedException {
        long start = System.nanoTime();
        List<String> shown = List.of();
        while (true) {
            RemoteJob job = api.job(id, Duration.ofSeconds(terminal ? 1 : 10));
            String line = String.format(
                    Locale.ROOT,
                    "Job %s %s after %.1f s: %d round trips, %s from the sites%s",
                    id,
                    job.state().toLowerCase(Locale.ROOT),
                    (System.nanoTime() - start) / 1e9,
                    job.roundTrips(),
                    job.fromSites(),
                    job.waitingFor().map(reason -> " (" + reason + ")").orElse(""));
            screen.print(terminal ? ERASE_LINE : "");
            // A completed job's lines are checked, and are shown with its outputs.
            if (!job.state().equals("COMPLETED")) {
                List<String> earlier = shown;
                shown = job.printed();
                shown.stream().filter(one -> !earlier.contains(one)).forEach(screen::println);
            }
            screen.print(line + (terminal && !job.hasEnded() ? "" : "\n"));
            screen.flush();
            if (job.hasEnded()) {
                return job;
            }
        }
    }
}
