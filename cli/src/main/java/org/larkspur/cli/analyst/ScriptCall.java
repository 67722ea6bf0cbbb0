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

    @Option(
            names = "--force",
            paramLabel = "CHOICE=ALTERNATIVE",
            description = "Take one of the alternatives that 'explain' lists, whatever it costs.")
    private Map<String, String> force = new LinkedHashMap<>();

    SubmitRequest request() throws IOException {
        return new SubmitRequest(script.text(), script.args(), tolerance, force);
    }
}
