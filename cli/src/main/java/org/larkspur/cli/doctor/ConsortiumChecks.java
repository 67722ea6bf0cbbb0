package org.larkspur.cli.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.cli.client.ApiClient;

/** The checks that only the coordinators can answer: which sites they hear from, and whose keys agree. */
final class ConsortiumChecks {
    private ConsortiumChecks() {}

    static List<Finding> of(ApiClient api) throws IOException, InterruptedException {
        List<Finding> findings = new ArrayList<>();
        JsonNode status = api.get("/v1/sites");
        status.path("sites").forEach(site -> findings.add(presence(site)));
        findings.add(ProtocolChecks.in(status));
        findings.add(Finding.of("keys", () -> alignment(api.get("/v1/datasets").path("datasets"))));
        return findings;
    }

    private static Finding presence(JsonNode site) {
        String name = site.path("name").asText();
        if (!site.hasNonNull("version")) {
            return Finding.failed(name, "has never announced its data");
        }
        return site.path("reachable").asBoolean()
                ? Finding.ok(name, "serves version " + site.path("version").asText())
                : Finding.failed(
                        name,
                        "has been silent for " + site.path("silent_seconds").asLong() + " s");
    }

    /** Unrelated datasets may well have keys of their own, so a difference is only a warning. */
    static Finding alignment(JsonNode datasets) {
        Map<SortedSet<String>, Long> groups = new LinkedHashMap<>();
        for (JsonNode dataset : datasets) {
            SortedSet<String> group = new TreeSet<>(List.of(dataset.path("name").asText()));
            dataset.path("same_keys_as").forEach(other -> group.add(other.asText()));
            groups.put(group, dataset.path("rows").asLong());
        }
        if (groups.isEmpty()) {
            return Finding.warning("keys", "cannot be compared, since no site has announced a dataset");
        }
        String detail = groups.entrySet().stream()
                .map(group -> group.getKey() + " with " + group.getValue() + " keys")
                .collect(Collectors.joining(" and "));
        return groups.size() > 1
                ? Finding.warning(
                        "keys", "differ between " + detail + ". Compare the exports, and the sites' key digest secrets")
                : Finding.ok("keys", "agree in " + detail);
    }
}
