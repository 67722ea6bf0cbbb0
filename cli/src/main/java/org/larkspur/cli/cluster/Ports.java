package org.larkspur.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.larkspur.cli.CommandFailure;
import org.larkspur.site.WorkersConfig;

/**
 * A cluster's ports: one unbroken range, below those that the kernel hands to outgoing connections, so that a dead
 * node's ports are still free when it returns. The shaper holds the range's two ends, which keeps other clusters out.
 */
record Ports(int first, List<String> coordinators, List<String> sites, List<String> hosts, List<String> sparkSites) {
    static final String HOST = "127.0.0.1";

    private static final PortRange SAFE = PortRange.ofThisMachine();
    private static final int TRIES = 200;
    private static final int PER_COORDINATOR = 3;

    int control() {
        return first;
    }

    int api(String coordinator) {
        return first + 1 + PER_COORDINATOR * coordinators.indexOf(coordinator);
    }

    int hub(String coordinator) {
        return api(coordinator) + 1;
    }

    int ledger(String coordinator) {
        return api(coordinator) + 2;
    }

    int metrics(String site) {
        return firstOfSites() + sites.indexOf(site);
    }

    /** Where a partner listens for masked exchange. */
    int masked(String host) {
        return firstOfSites() + sites.size() + hosts.indexOf(host) * (sites.size() + 1);
    }

    /** The shaper's port that leads there from another site. */
    int maskedRoute(String site, String host) {
        return masked(host) + 1 + sites.indexOf(site);
    }

    /** The first of those that a site's gateway, master and workers use among themselves. */
    int spark(String site) {
        return firstOfSpark() + sparkSites.indexOf(site) * WorkersConfig.PORTS;
    }

    /** The shaper's port that leads from a node to a coordinator. */
    int route(String node, String coordinator) {
        int caller = sites.contains(node) ? coordinators.size() + sites.indexOf(node) : coordinators.indexOf(node);
        int firstOfRoutes = firstOfSpark() + sparkSites.size() * WorkersConfig.PORTS;
        return firstOfRoutes + caller * coordinators.size() + coordinators.indexOf(coordinator);
    }

    List<Integer> ownedBy(String node) {
        if (hosts.contains(node)) {
            return List.of(metrics(node), masked(node));
        }
        return sites.contains(node) ? List.of(metrics(node)) : List.of(api(node), hub(node), ledger(node));
    }

    private int firstOfSites() {
        return first + 1 + PER_COORDINATOR * coordinators.size();
    }

    private int firstOfSpark() {
        return firstOfSites() + sites.size() + hosts.size() * (sites.size() + 1);
    }

    private int last() {
        return route(sites.getLast(), coordinators.getLast());
    }

    /** These ports if they are free, or else as many others. */
    Ports orFreeOnes() {
        Ports candidate = this;
        for (int tries = 0; tries < TRIES; tries++) {
            if (candidate.first >= SAFE.start() && candidate.areFree()) {
                return candidate;
            }
            int start = ThreadLocalRandom.current().nextInt(SAFE.start(), SAFE.end() - (last() - first));
            candidate = new Ports(start, coordinators, sites, hosts, sparkSites);
        }
        throw new CommandFailure("found no " + (last() - first + 1) + " free ports in a row");
    }

    boolean areFree() {
        return IntStream.rangeClosed(first, last()).allMatch(Ports::isFree);
    }

    static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
