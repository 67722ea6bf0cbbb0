package org.larkspur.cli.client;

import java.util.Map;
import java.util.UUID;

/** The body of a submission. A null tolerance asks for the default, and a null {@code force} leaves the plan free. */
public record SubmitRequest(
        String script, Map<String, Object> args, String requestId, Double tolerance, Map<String, String> force) {

    public SubmitRequest(String script, Map<String, Object> args, Double tolerance, Map<String, String> force) {
        this(script, args, UUID.randomUUID().toString(), tolerance, force.isEmpty() ? null : force);
    }
}
