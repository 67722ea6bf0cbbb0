package org.larkspur.cli.main;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.larkspur.algebra.ByteSize;
import org.larkspur.algebra.Matrix;
import org.larkspur.cli.Installation;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.TextTable;
import org.larkspur.cli.analyst.ProgressLine;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.RemoteJob;
import org.larkspur.cli.client.SubmitRequest;
import org.larkspur.cli.cluster.AwaitLinks;
import org.larkspur.cli.cluster.Bootstrap;
import org.larkspur.cli.cluster.ClusterSettings;
import org.larkspur.cli.cluster.DataOrigin;
import org.larkspur.cli.cluster.LocalCluster;
import org.larkspur.cli.cluster.Manifest;
import org.larkspur.cli.cluster.RunFolder;
import org.larkspur.cli.cluster.Startup;
import org.larkspur.cli.generate.Keys;
import org.larkspur.cli.shaper.LinkTraffic;
import org.larkspur.site.policy.SitePolicy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description =
                "Starts a small 17-site consortium, links a partner, fits four models, shows results, plans and traffic, and stops.",
        footer = "  larkspur demo --rows 200000")
final class DemoCommand extends Subcommand {
    private static final int SHOWN_VALUES = 6;
    private static final List<Model> MODELS = List.of(
            new Model("Ridge regression", "ridge-cg.dml", Map.of("X", "loans", "Y", "margins", "B", "beta")),
            new Model("Principal components", "pca.dml", Map.of("X", "loans", "V", "components", "L", "variances")),
            new Model(
                    "Logistic regression", "logistic-descent.dml", Map.of("X", "loans", "Y", "defaults", "B", "beta")),
            new Model(
                    "A logit on the lenders' and the bureau's columns",
                    "linked/joined-logit.dml",
                    Map.of("X", "loans", "Z", "bureau", "Y", "defaults", "B", "beta")));

    @Option(names = "--rows", paramLabel = "N", description = "How many loans to generate. Default: ${DEFAULT-VALUE}.")
    private long rows = 100_000;

    private record Model(String title, String script, Map<String, Object> args) {}

    @Override
    protected void run() throws IOException, InterruptedException {
        RunFolder folder = new RunFolder(Files.createTempDirectory("larkspur-demo-"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> removeCluster(folder)));
        out().printf(Locale.ROOT, "%,d loans at 14 lenders and 3 partners, each behind an 80 ms, 1 Gbps link.%n", rows);
        DataOrigin origin = new DataOrigin.Generated(rows, Keys.REAL);
        SitePolicy policy = SitePolicy.read(example("linked/policy.json"))
                .withScripts(origin.defaultPolicy().scripts());
        new Startup(folder, out()).create(new Bootstrap(origin, 1, 1, 1, policy), ClusterSettings.STAND_IN.joining());
        out().println("Linking the bureau's people with each lender's borrowers ...");
        new AwaitLinks(folder).andReportTo(out());
        ApiClient api = Manifest.read(folder).client(Duration.ofMinutes(1));
        for (Model model : MODELS) {
            fit(api, model);
        }
        showTraffic(LocalCluster.in(folder).traffic());
        out().println("\nStopping the cluster. To keep one running: larkspur cluster up --dir run --rows " + rows);
    }

    private void fit(ApiClient api, Model model) throws IOException, InterruptedException {
        out().printf("%n== %s: examples/%s ==%n%n", model.title(), model.script());
        String script = Files.readString(example(model.script()));
        SubmitRequest request = new SubmitRequest(script, model.args(), null, Map.of());
        out().println(api.explain(request).path("text").asText());
        RemoteJob job = new ProgressLine(out()).awaitEnd(api, api.submit(request));
        if (job.failure().isPresent()) {
            throw job.failure().get();
        }
        job.printed().forEach(line -> out().println("  " + line));
        for (String name : job.outputs()) {
            Matrix value = api.output(job.id(), name).value();
            out().println("  " + name + " " + value + " = " + firstValues(value));
        }
    }

    private static Path example(String name) {
        return Installation.home().resolve("examples").resolve(name);
    }

    private static String firstValues(Matrix matrix) {
        return Arrays.stream(matrix.values())
                .limit(SHOWN_VALUES)
                .mapToObj(value -> String.format(Locale.ROOT, "%.6g", value))
                .collect(Collectors.joining(", ", "", matrix.values().length > SHOWN_VALUES ? ", ..." : ""));
    }

    private void showTraffic(SortedMap<String, LinkTraffic> sites) {
        out().printf("%n== WAN bytes, counted on the links ==%n%n");
        TextTable table = new TextTable("SITE", "SENT", "RECEIVED");
        sites.forEach(
                (site, traffic) -> table.add(site, new ByteSize(traffic.sent()), new ByteSize(traffic.received())));
        out().println(table);
    }

    /** Runs however the demo ends, an interrupt included. */
    private static void removeCluster(RunFolder folder) {
        try {
            LocalCluster.discard(folder);
        } catch (IOException | InterruptedException e) {
            System.err.println("larkspur: could not remove " + folder.root() + ": " + e.getMessage());
        }
    }
}
