package org.larkspur.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DataFile;
import org.larkspur.cli.Folders;
import org.larkspur.cli.PrivateFile;
import org.larkspur.cli.migration.RunFolderFormat;
import org.larkspur.cli.node.RandomSecrets;
import org.larkspur.cli.node.TokenFile;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.site.policy.SitePolicy;

/** What happens once in a cluster's life: its sites get their data, and everyone gets keys. */
public record Bootstrap(DataOrigin origin, int coordinators, int analysts, int dealers, SitePolicy policy) {
    private static final List<String> HOSTS = List.of(Ports.HOST, "localhost");

    private static final int MOST_DEALERS = 16;

    /** It deals for any two sites, and admits no analyst, dataset or script. */
    private static final SitePolicy OF_A_DEALER =
            new SitePolicy(SitePolicy.LEAST_THRESHOLD, Set.of(), Set.of(), Set.of(), Set.of("*"));

    public Bootstrap {
        if (coordinators < 1 || analysts < 1) {
            throw new IllegalArgumentException("a cluster needs at least one coordinator and one analyst");
        }
        if (dealers < 0 || dealers > MOST_DEALERS) {
            throw new IllegalArgumentException("a cluster can have up to " + MOST_DEALERS + " dealers");
        }
    }

    public Bootstrap(DataOrigin origin, int coordinators, int analysts) {
        this(origin, coordinators, analysts, 0, origin.defaultPolicy());
    }

    /** To masked exchange, with every site and dealer, unless it names some sites. */
    static SitePolicy optingIn(SitePolicy policy) {
        Set<String> all = Set.of("*");
        return policy.maskedJoinsWith().isEmpty()
                ? policy.withMaskedJoins(all, policy.dealers().isEmpty() ? all : policy.dealers())
                : policy;
    }

    /** The layout that this returns has no ports yet. */
    ClusterLayout prepare(RunFolder folder, ClusterSettings conditions, PrintWriter progress) throws IOException {
        List<String> names = IntStream.rangeClosed(1, coordinators)
                .mapToObj(n -> "coordinator-" + n)
                .toList();
        List<String> dealerNames =
                IntStream.rangeClosed(1, dealers).mapToObj(n -> "dealer-" + n).toList();
        List<DataFile> files = origin.files(folder.generated());
        SortedMap<String, Double> shares = placeData(
                folder,
                files,
                Stream.concat(names.stream(), dealerNames.stream()).toList(),
                progress);
        Authority authority = Authority.create();
        String keyDigestSecret = RandomSecrets.fresh();
        for (String site : shares.keySet()) {
            RunFolder.Node node = folder.node(site);
            authority.issueToSite(site).save(node.keys());
            PrivateFile.replace(node.keyDigestSecret(), keyDigestSecret);
            PrivateFile.replace(node.siteSecret(), RandomSecrets.fresh());
            (conditions.maskedJoins() ? optingIn(policy) : policy).write(node.policy());
        }
        for (String dealer : dealerNames) {
            RunFolder.Node node = folder.node(dealer);
            Files.createDirectories(node.source());
            authority.issueToSite(dealer).save(node.keys());
            PrivateFile.replace(node.keyDigestSecret(), RandomSecrets.fresh());
            PrivateFile.replace(node.siteSecret(), RandomSecrets.fresh());
            OF_A_DEALER.write(node.policy());
        }
        RunFolder.Node first = folder.node(names.getFirst());
        SortedMap<String, String> tokens = new TokenFile(first.tokens()).issue(analystNames(), Optional.empty());
        for (String name : names) {
            authority.issueToCoordinator(name, HOSTS).save(folder.node(name).keys());
            Files.copy(first.tokens(), folder.node(name).tokens());
        }
        PrivateFile.replace(folder.authority(), Files.readString(first.keys().resolve(Credentials.AUTHORITY_FILE)));
        new RunFolderFormat(folder.root()).markCurrent();
        return new ClusterLayout(
                origin.toString(),
                shares,
                RetainedSources.partners(files),
                dealerNames,
                names,
                tokens,
                RandomSecrets.fresh(),
                conditions,
                0,
                Set.of());
    }

    private SortedMap<String, Double> placeData(
            RunFolder folder, List<DataFile> files, List<String> takenNames, PrintWriter progress) throws IOException {
        for (DataFile file : files) {
            checkName(file, takenNames);
            RetainedSources.keep(file, folder.node(file.site()).source());
        }
        for (List<DataFile> dataset :
                files.stream().collect(Collectors.groupingBy(DataFile::dataset)).values()) {
            for (Map.Entry<DataFile, SchemaFile> part :
                    DataFile.schemas(dataset, progress).entrySet()) {
                part.getValue()
                        .saveIn(
                                folder.node(part.getKey().site()).source(),
                                part.getKey().dataset());
            }
        }
        SortedMap<String, Double> shares = RetainedSources.shares(files);
        Folders.delete(folder.generated());
        return shares;
    }

    private static void checkName(DataFile file, List<String> takenNames) {
        try {
            if (takenNames.contains(new SiteId(file.site()).name())) {
                throw new IllegalArgumentException("a site cannot have a coordinator's or a dealer's name");
            }
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(file.path().getParent() + ": " + e.getMessage());
        }
    }

    private List<AnalystId> analystNames() {
        return IntStream.rangeClosed(1, analysts)
                .mapToObj(n -> new AnalystId(String.format(Locale.ROOT, "analyst-%03d", n)))
                .toList();
    }
}
