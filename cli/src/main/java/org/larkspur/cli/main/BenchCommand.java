package org.larkspur.cli.main;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The benchmark shares no code with what it measures, so this only hands over to it. */
@Command(
        name = "bench",
        description = "Runs a burst of 200 scripts on a fresh cluster, checks every answer, and prints the figures.")
final class BenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ARGUMENT", description = "Passed on to the benchmark.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Process benchmark = Python.module("numpy, scipy", "", "verification.benchmarks.burst", arguments)
                .inheritIO()
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(benchmark::destroy));
        return benchmark.waitFor();
    }
}
