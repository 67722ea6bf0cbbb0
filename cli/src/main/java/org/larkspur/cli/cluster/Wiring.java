package org.larkspur.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.cli.Json;
import org.larkspur.cli.shaper.Network;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.site.SiteConfig;

/** Turns a layout into the configuration of each process. Every link between two nodes leads through the shaper. */
record Wiring(RunFolder folder, ClusterLayout layout) {
    private static final double LEAST_DISK_SHARE = 0.001;

    void writeConfigs() throws IOException {
        Json.write(folder.shaper().config(), network());
        for (String name : layout.coordinators()) {
            coordinator(name).write(folder.node(name).config());
        }
        for (String name : layout.sitesAndDealers()) {
            site(name).write(folder.node(name).config());
        }
        for (SparkProcesses spark : layout.sparkClusters()) {
            spark.writeConfigs(this);
        }
    }

    Network network() {
        Ports ports = layout.ports();
        List<Network.Route> routes = new ArrayList<>();
        for (String to : layout.coordinators()) {
            for (String from : layout.sites()) {
                routes.add(new Network.Route(from, to, ports.route(from, to), ports.hub(to), true));
            }
            for (String from : layout.coordinators()) {
                if (!from.equals(to)) {
                    routes.add(new Network.Route(from, to, ports.route(from, to), ports.ledger(to), false));
                }
            }
        }
        for (String to : layout.hosts()) {
            for (String from : layout.sites()) {
                if (!from.equals(to)) {
                    routes.add(new Network.Route(from, to, ports.maskedRoute(from, to), ports.masked(to), true));
                }
            }
        }
        ClusterSettings conditions = layout.conditions();
        return new Network(conditions.rttMs(), conditions.mbit(), ports.control(), layout.secret(), routes);
    }

    CoordinatorConfig coordinator(String name) {
        Ports ports = layout.ports();
        RunFolder.Node node = folder.node(name);
        List<CoordinatorConfig.Peer> peers = new ArrayList<>();
        for (String peer : layout.coordinators()) {
            int port = peer.equals(name) ? ports.ledger(name) : ports.route(name, peer);
            peers.add(new CoordinatorConfig.Peer(peer, api(peer), Ports.HOST + ":" + port));
        }
        return new CoordinatorConfig(
                name,
                node.state(),
                node.marks(),
                node.keys().resolve(Credentials.CERTIFICATE_FILE),
                node.keys().resolve(Credentials.KEY_FILE),
                node.keys().resolve(Credentials.AUTHORITY_FILE),
                node.tokens(),
                List.of(),
                layout.tokens().keySet().stream().sorted().limit(1).toList(),
                Ports.HOST,
                ports.api(name),
                ports.hub(name),
                ports.ledger(name),
                layout.conditions().mbit(),
                CoordinatorConfig.RETENTION_DAYS,
                CoordinatorConfig.RETENTION_JOBS,
                CoordinatorConfig.RETENTION_GIB,
                layout.sites(),
                peers);
    }

    SiteConfig site(String name) {
        Ports ports = layout.ports();
        RunFolder.Node node = folder.node(name);
        return new SiteConfig(
                name,
                node.state(),
                node.source(),
                node.boundaryLog(),
                node.boundaryLogCopy(),
                List.of(),
                node.marks(),
                node.policy(),
                new SiteConfig.Tls(
                        node.keys().resolve(Credentials.CERTIFICATE_FILE),
                        node.keys().resolve(Credentials.KEY_FILE),
                        node.keys().resolve(Credentials.AUTHORITY_FILE)),
                node.keyDigestSecret(),
                node.siteSecret(),
                layout.coordinators().stream()
                        .filter(_ -> !layout.dealers().contains(name))
                        .map(peer -> new SiteConfig.Coordinator(peer, Ports.HOST, ports.route(name, peer)))
                        .toList(),
                layout.hosts().stream()
                        .map(host -> new SiteConfig.Partner(
                                host,
                                Ports.HOST,
                                host.equals(name) ? ports.masked(host) : ports.maskedRoute(name, host),
                                layout.dealers().contains(host)))
                        .toList(),
                layout.conditions().siteMemoryBytes(),
                diskShare(name),
                cpuShare(name).threads(),
                new SiteConfig.Http(Ports.HOST, ports.metrics(name)),
                "",
                true);
    }

    /** The sites spill to one disk, each about as much as it has to scan. */
    private double diskShare(String site) {
        double all =
                layout.shares().values().stream().mapToDouble(share -> share).sum();
        return Math.clamp(layout.shares().getOrDefault(site, 0.0) / Math.max(1, all), LEAST_DISK_SHARE, 1);
    }

    CpuShare cpuShare(String site) {
        int cores = Runtime.getRuntime().availableProcessors();
        return layout.partners().contains(site) || layout.dealers().contains(site)
                ? CpuShare.ofPartner(site, layout.shares(), cores)
                : CpuShare.of(site, layout.shares(), cores);
    }

    URI api(String coordinator) {
        return URI.create("https://" + Ports.HOST + ":" + layout.ports().api(coordinator));
    }

    URI siteHttp(String site) {
        return URI.create("http://" + Ports.HOST + ":" + layout.ports().metrics(site));
    }
}
