package org.larkspur.cli.analyst;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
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

    @Option(
            names = "--sites",
            split = ",",
            paramLabel = "SITE",
            description = "Use only these sites' rows. Default: all.")
    private List<String> sites;

    @Option(names = "--without", split = ",", paramLabel = "SITE", description = "Leave out these sites' rows.")
    private List<String> without;

    // Gains a way to compare plans. Off because the planner's own choice was within 1.25 times the best forced one in
    // 18 of 20 unseen cases, and 1.56 times at worst, while a wrong one can take over three times as long. Turn it on
    // to measure a plan, or where the planner is seen to choose badly. See journal/0161 and journal/0221.
    @Option(
            names = "--force",
            paramLabel = "CHOICE=ALTERNATIVE",
            description = "Take one of the alternatives that 'explain' lists, whatever it costs.")
    private Map<String, String> force = new LinkedHashMap<>();

    SubmitRequest request() throws IOException {
        return new SubmitRequest(script.text(), script.args(), tolerance, force).at(sites, without);
    }
}
