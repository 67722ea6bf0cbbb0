package org.larkspur.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.client.ApiClient;

/** Waits until a local cluster's sites have made the links that they can, so that the very next job may join. */
public record AwaitLinks(RunFolder folder) {
    private static final Duration REQUEST = Duration.ofSeconds(10);
    private static final Duration LIMIT = Duration.ofHours(1);

    /** Says which links are lacking in the end, and why. */
    public void andReportTo(PrintWriter notices) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.in(folder);
        if (cluster.layout().hosts().isEmpty()) {
            return;
        }
        ApiClient api = Manifest.read(folder).client(REQUEST);
        List<JsonNode> links = new ArrayList<>();
        try {
            Polling.await(LIMIT, () -> {
                links.clear();
                api.get("/v1/datasets").path("links").forEach(links::add);
                for (JsonNode link : links) {
                    if (isUnderWay(link, LocalCluster.in(folder))) {
                        return false;
                    }
                }
                return true;
            });
        } catch (CommandFailure noLeader) {
            // The sites link without a coordinator.
        }
        for (JsonNode link : links) {
            if (link.hasNonNull("problem")) {
                notices.printf(
                        "'%s' is not linked: %s%n",
                        link.path("dataset").asText(), link.path("problem").asText());
            }
        }
    }

    private static boolean isUnderWay(JsonNode link, LocalCluster cluster) throws IOException {
        String partner = link.path("partner").asText();
        String lender = link.path("lender").asText();
        ClusterLayout layout = cluster.layout();
        return link.path("state").asText().equals("PENDING")
                && layout.hosts().contains(partner)
                && !layout.hosts().contains(lender)
                && !layout.cut().contains(partner)
                && !layout.cut().contains(lender)
                && cluster.isRunning(partner)
                && cluster.isRunning(lender);
    }
}
