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
    @Parameters(
            paramLabel = "ARGUMENT",
            description = "Passed on to the benchmark. If the first is logit, it times joined logits instead.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ProcessBuilder module = arguments.indexOf("logit") == 0
                ? Python.module(
                        "numpy, scipy, pandas",
                        "",
                        "verification.benchmarks.logit",
                        arguments.subList(1, arguments.size()))
                : Python.module("numpy, scipy", "", "verification.benchmarks.burst", arguments);
        Process benchmark = module.inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(benchmark::destroy));
        return benchmark.waitFor();
    }
}
