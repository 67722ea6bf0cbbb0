package org.larkspur.cli.client;

import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The body of a submission. A null tolerance asks for the default, a null {@code force} leaves the plan free, and null {@code sites} mean all but those in {@code without}. */
public record SubmitRequest(
        String script,
        Map<String, Object> args,
        String requestId,
        Double tolerance,
        Map<String, String> force,
        List<String> sites,
        List<String> without,
        Long waitForSites) {

    public SubmitRequest(String script, Map<String, Object> args, Double tolerance, Map<String, String> force) {
        this(script, args, UUID.randomUUID().toString(), tolerance, force.isEmpty() ? null : force, null, null, null);
    }

    public SubmitRequest at(List<String> named, List<String> leftOut) {
        return new SubmitRequest(script, args, requestId, tolerance, force, named, leftOut, waitForSites);
    }

    /** @param seconds null for the default */
    public SubmitRequest waiting(Long seconds) {
        return new SubmitRequest(script, args, requestId, tolerance, force, sites, without, seconds);
    }
}
