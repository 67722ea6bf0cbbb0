package org.larkspur.cli.cluster;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;

/**
 * All that the nodes' configurations and {@code cluster.json} are made from.
 *
 * @param origin the options that gave the cluster its data
 * @param shares how much each site has to scan, from 0 to 1, where 1 is all of the largest dataset
 * @param partners the sites that share none of their datasets with another
 * @param dealers sites without data, of which no coordinator knows
 * @param secret for the shaper's control port
 * @param cut the nodes whose links are silent
 */
record ClusterLayout(
        String origin,
        SortedMap<String, Double> shares,
        List<String> partners,
        List<String> dealers,
        List<String> coordinators,
        SortedMap<String, String> tokens,
        String secret,
        ClusterSettings conditions,
        int firstPort,
        Set<String> cut) {

    ClusterLayout {
        dealers = dealers == null ? List.of() : dealers;
        for (String site : conditions.workers().keySet()) {
            if (!shares.containsKey(site)) {
                throw new CommandFailure(Exit.USAGE, "there is no site " + site + "; the sites are " + shares.keySet());
            }
        }
    }

    List<String> sites() {
        return List.copyOf(shares.keySet());
    }

    /** All that run as a site. */
    List<String> sitesAndDealers() {
        return Stream.concat(shares.keySet().stream(), dealers.stream()).toList();
    }

    List<String> nodes() {
        return Stream.concat(coordinators.stream(), sitesAndDealers().stream()).toList();
    }

    List<SparkProcesses> sparkClusters() {
        return sites().stream()
                .filter(conditions.workers()::containsKey)
                .map(site -> new SparkProcesses(site, conditions.workers().get(site)))
                .toList();
    }

    /** The Spark cluster to which a master or a worker belongs. */
    Optional<SparkProcesses> sparkClusterOf(String member) {
        return sparkClusters().stream()
                .filter(spark -> spark.members().contains(member))
                .findAny();
    }

    /** The nodes, and the masters and workers inside sites. */
    List<String> processes() {
        return Stream.concat(sparkClusters().stream().flatMap(spark -> spark.members().stream()), nodes().stream())
                .toList();
    }

    /** Those that the shaper must silence. The links inside a site do not lead through it. */
    Set<String> cutOnShaper() {
        return cut.stream().filter(nodes()::contains).collect(Collectors.toSet());
    }

    /** The sites that listen for masked exchange, or for linking. */
    List<String> hosts() {
        return conditions.maskedJoins() || conditions.linking()
                ? Stream.concat(partners.stream(), dealers.stream()).toList()
                : List.of();
    }

    Ports ports() {
        return new Ports(
                firstPort,
                coordinators,
                sitesAndDealers(),
                hosts(),
                sparkClusters().stream().map(SparkProcesses::site).toList());
    }

    ClusterLayout with(ClusterSettings changed, int newFirstPort) {
        return new ClusterLayout(
                origin, shares, partners, dealers, coordinators, tokens, secret, changed, newFirstPort, cut);
    }

    ClusterLayout withCut(Set<String> nodes) {
        return new ClusterLayout(
                origin, shares, partners, dealers, coordinators, tokens, secret, conditions, firstPort, nodes);
    }
}
