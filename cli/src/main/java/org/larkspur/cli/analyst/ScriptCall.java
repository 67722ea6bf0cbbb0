package org.larkspur.cli.analyst;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.larkspur.cli.client.SubmitRequest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A script, and how it is to be run. */
final class ScriptCall {
    @Mixin
    private ScriptText script;

    @Option(names = "--tolerance", paramLabel = "ERROR", description = "The relative error to accept. Default: 1e-9.")
    private Double tolerance;

    // Gains a way to compare plans. Off because the planner's own choice took at most 1.18 times as long as the best
    // forced one in 32 cases, and a wrong one over three times. Turn it on to measure a plan, or where the planner is
    // seen to choose badly. See journal/0161.
    @Option(
            names = "--force",
            paramLabel = "CHOICE=ALTERNATIVE",
            description = "Take one of the alternatives that 'explain' lists, whatever it costs.")
    private Map<String, String> force = new LinkedHashMap<>();

    SubmitRequest request() throws IOException {
        return new SubmitRequest(script.text(), script.args(), tolerance, force);
    }
}
