package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.ByteSize;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DefaultPolicy;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.generate.Keys;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.PublishRequest;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Starts a cluster, or brings back the one in RUN. Returns once jobs can run.",
        footer = {
            "  larkspur cluster up --dir run --rows 100000",
            "  larkspur cluster up --dir run --data my-data --coordinators 3 --rtt-ms 20"
        })
final class UpCommand extends Subcommand {
    private static final int DEFAULT_ANALYSTS = 200;

    @Mixin
    private FolderOption dir;

    @ArgGroup
    private Source source;

    @Option(names = "--rtt-ms", paramLabel = "MS", description = "Each site's round trip. Default: 80.")
    private Optional<Double> rttMs = Optional.empty();

    @Option(names = "--mbit", paramLabel = "N", description = "Each node's link, each way. Default: 1000.")
    private Optional<Double> mbit = Optional.empty();

    @Option(
            names = "--site-memory",
            paramLabel = "SIZE",
            description = "A site's budget for all that grows with rows. Default: 64MiB.")
    private Optional<ByteSize> siteMemory = Optional.empty();

    // Replication gains jobs that go on when a coordinator is lost: with the leader killed late, they took 1.12 to
    // 1.18 times as long. Off, at 1, because it takes two more processes, and on one machine they share a disk
    // anyway. Give 3 to rehearse failures. See journal/0230.
    @Option(names = "--coordinators", paramLabel = "N", description = "Three survive the loss of one. Default: 1.")
    private Optional<Integer> coordinators = Optional.empty();

    @Option(names = "--analysts", paramLabel = "N", description = "How many tokens to issue. Default: 200.")
    private Optional<Integer> analysts = Optional.empty();

    // Gains a scan on several machines: eight workers took 49 s over a burst that one took 162 to 274 s for. Off
    // because one worker is no faster than none, and a lone job pays about 20 ms a round trip. A local cluster's
    // workers share one machine, so turn it on here only to rehearse such a site. See journal/0115 and journal/0171.
    @Option(
            names = "--workers",
            paramLabel = "SITE=N",
            description =
                    "That site scans on a Spark cluster of N workers; 0 ends that. May be repeated. See docs/workers.md.")
    private Map<String, Integer> workers = new HashMap<>();

    // Gains products of a lender's and a partner's columns, which are otherwise refused. Off because masked rows
    // leave the sites, and are safe only if the coordinator colludes with neither. On 2.1 million rows the first such
    // job took 114 s and 12.2 GB on one link, and the next 0.45 s. Turn it on to try joined models. See journal/0005
    // and journal/0064.
    @Option(
            names = "--allow-masked-joins",
            description = "Every site opts in to masked exchange. See docs/partners.md.")
    private boolean allowMaskedJoins;

    @Option(
            names = "--dealers",
            paramLabel = "N",
            description =
                    "For logits on joined columns. Default: 1 with --allow-masked-joins or a policy that names dealers.")
    private Optional<Integer> dealers = Optional.empty();

    @Option(
            names = "--policy",
            paramLabel = "FILE",
            description =
                    "Every site's policy, from now on. Default: only the library may read your files, and any script may read generated rows. See docs/local-cluster.md.")
    private Optional<Path> policyFile = Optional.empty();

    @Option(
            names = PublishRequest.AS_OF_FLAG,
            paramLabel = "DATE",
            description = "The day of a new cluster's first data, such as 2024-12-31. Results name it.")
    private Optional<LocalDate> asOf = Optional.empty();

    private boolean linking;

    private static final class Source {
        @Option(
                names = "--data",
                paramLabel = "DATA",
                required = true,
                description = "A folder of <site>/<dataset>.parquet or .csv files.")
        private Path data;

        @Option(
                names = "--rows",
                paramLabel = "N",
                required = true,
                description = "Generate this many loans, over 14 lenders and 3 partners.")
        private long rows;

        DataOrigin origin() {
            return data == null ? new DataOrigin.Generated(rows, Keys.RANGES) : new DataOrigin.Folder(data);
        }
    }

    @Override
    protected void run() throws IOException, InterruptedException {
        Optional<SitePolicy> policy = policyFile.isEmpty()
                ? Optional.empty()
                : Optional.of(new PolicyFile(policyFile.get()).current().movedFrom(policyFile.get()));
        boolean wantsADealer = allowMaskedJoins
                || policy.filter(terms -> !terms.dealers().isEmpty()).isPresent();
        allowMaskedJoins |=
                policy.filter(terms -> !terms.maskedJoinsWith().isEmpty()).isPresent();
        linking = policy.filter(terms -> !terms.links().isEmpty()).isPresent();
        if (dealers.orElse(0) > 0 && !allowMaskedJoins && source != null) {
            throw new CommandFailure(Exit.USAGE, "--dealers needs --allow-masked-joins");
        }
        Startup startup = new Startup(dir.folder(), err());
        if (startup.exists()) {
            ClusterLayout layout = dir.cluster().layout();
            checkSameCluster(layout);
            dir.cluster().migrate(err());
            for (String site : policy.isPresent() ? layout.sites() : List.<String>of()) {
                (allowMaskedJoins ? Bootstrap.optingIn(policy.get()) : policy.get())
                        .write(dir.folder().node(site).policy());
            }
            startup.bringBack(conditionsOver(layout.conditions()));
        } else if (source == null) {
            throw new CommandFailure(Exit.USAGE, "a new cluster needs --data DATA or --rows N");
        } else {
            Bootstrap bootstrap = new Bootstrap(
                    source.origin(),
                    coordinators.orElse(1),
                    analysts.orElse(DEFAULT_ANALYSTS),
                    dealers.orElse(wantsADealer && allowMaskedJoins ? 1 : 0),
                    policy.orElse(source.origin().defaultPolicy()));
            startup.create(bootstrap, conditionsOver(ClusterSettings.STAND_IN));
            if (asOf.isPresent()) {
                date(asOf.get());
            }
        }
        new AwaitLinks(dir.folder()).andReportTo(err());
        out().printf(
                        "The cluster is up at %s. Its tokens and nodes are in %s.%n",
                        Manifest.read(dir.folder()).api().getFirst(),
                        dir.folder().manifest());
        if (admitsAnyScript()) {
            out().println(
                            "Its sites admit any script, so whoever has a token can read their rows. A real site admits only approved scripts.");
        } else if (policy.isEmpty()) {
            out().println("Its sites admit only the library and approved scripts. " + DefaultPolicy.HOW_TO_ADMIT_MORE);
        }
    }

    private void date(LocalDate day) throws IOException {
        for (String site : dir.cluster().layout().sites()) {
            SiteAdmin.publish(SiteConfig.read(dir.folder().node(site).config()), PublishRequest.dating(day));
        }
    }

    private boolean admitsAnyScript() throws IOException {
        for (String site : dir.cluster().layout().sites()) {
            if (!new PolicyFile(dir.folder().node(site).policy()).current().needsApprovals()) {
                return true;
            }
        }
        return false;
    }

    private void checkSameCluster(ClusterLayout layout) {
        int existing = layout.coordinators().size();
        int tokens = layout.tokens().size();
        if ((source != null && !source.origin().toString().equals(layout.origin()))
                || coordinators.orElse(existing) != existing
                || analysts.orElse(tokens) != tokens
                || dealers.orElse(layout.dealers().size()) != layout.dealers().size()) {
            throw new CommandFailure(
                    Exit.USAGE,
                    "%s holds a cluster made with %s --coordinators %d --analysts %d --dealers %d. Leave these out to bring it back, or choose another --dir."
                            .formatted(
                                    dir.folder().root(),
                                    layout.origin(),
                                    existing,
                                    tokens,
                                    layout.dealers().size()));
        }
    }

    private ClusterSettings conditionsOver(ClusterSettings usual) {
        Map<String, Integer> merged = new HashMap<>(usual.workers());
        merged.putAll(workers);
        merged.values().removeIf(count -> count == 0);
        return new ClusterSettings(
                rttMs.orElse(usual.rttMs()),
                mbit.orElse(usual.mbit()),
                siteMemory.map(ByteSize::bytes).orElse(usual.siteMemoryBytes()),
                allowMaskedJoins || usual.maskedJoins(),
                linking || usual.linking(),
                merged);
    }
}
