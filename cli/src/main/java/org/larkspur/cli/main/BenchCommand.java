package org.larkspur.cli.main;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.larkspur.cli.Installation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The benchmark shares no code with what it measures, so this only hands over to it. */
@Command(
        name = "bench",
        description = "Runs a burst of 200 scripts on a fresh cluster, checks every answer, and prints the figures.")
final class BenchCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "ARGUMENT",
            description = "Passed on to the benchmark. If the first is logit, it times joined logits instead.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean fitsLogits = arguments.indexOf("logit") == 0;
        List<String> command = new ArrayList<>(
                List.of(Python.withSciPy(), "-m", "verification.benchmarks." + (fitsLogits ? "logit" : "burst")));
        command.addAll(arguments.subList(fitsLogits ? 1 : 0, arguments.size()));
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment()
                .merge(
                        "PYTHONPATH",
                        Installation.home().toString(),
                        (theirs, ours) -> ours + File.pathSeparator + theirs);
        Process benchmark = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(benchmark::destroy));
        return benchmark.waitFor();
    }
}
