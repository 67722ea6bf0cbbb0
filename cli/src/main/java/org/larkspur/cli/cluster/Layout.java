package org.larkspur.cli.cluster;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * All that the nodes' configurations and {@code cluster.json} are made from.
 *
 * @param origin the options that gave the cluster its data
 * @param shares how much each site has to scan, from 0 to 1, where 1 is all of the largest dataset
 * @param partners the sites that share none of their datasets with another
 * @param secret for the shaper's control port
 * @param cut the nodes whose links are silent
 */
record Layout(
        String origin,
        SortedMap<String, Double> shares,
        List<String> partners,
        List<String> coordinators,
        SortedMap<String, String> tokens,
        String secret,
        Conditions conditions,
        int firstPort,
        Set<String> cut) {

    List<String> sites() {
        return List.copyOf(shares.keySet());
    }

    List<String> nodes() {
        return Stream.concat(coordinators.stream(), shares.keySet().stream()).toList();
    }

    /** The sites that listen for masked exchange. */
    List<String> hosts() {
        return conditions.maskedJoins() ? partners : List.of();
    }

    Ports ports() {
        return new Ports(firstPort, coordinators, sites(), hosts());
    }

    Layout with(Conditions changed, int newFirstPort) {
        return new Layout(origin, shares, partners, coordinators, tokens, secret, changed, newFirstPort, cut);
    }

    Layout withCut(Set<String> nodes) {
        return new Layout(origin, shares, partners, coordinators, tokens, secret, conditions, firstPort, nodes);
    }
}
