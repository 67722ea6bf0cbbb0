package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.larkspur.cli.shaper.Network;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.site.SiteConfig;

class WiringTest {
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    private final ClusterLayout layout = new ClusterLayout(
            "--rows 1",
            new TreeMap<>(Map.of("bank", 0.75, "union", 0.25)),
            List.of(),
            List.of(),
            COORDINATORS,
            new TreeMap<>(),
            "secret",
            ClusterSettings.STAND_IN,
            20_000,
            Set.of());
    private final Wiring wiring = new Wiring(new RunFolder(Path.of("run")), layout);

    @Test
    void noTwoListenersShareAPort() {
        List<Integer> ports = new ArrayList<>(List.of(wiring.network().controlPort()));
        wiring.network().routes().forEach(route -> ports.add(route.port()));
        layout.nodes().forEach(node -> ports.addAll(layout.ports().ownedBy(node)));
        assertThat(ports).hasSize(1 + 6 + 6 + 9 + 2).doesNotHaveDuplicates();
    }

    @Test
    void aSiteReachesEachCoordinatorOverItsOwnWideLink() {
        assertThat(wiring.site("union").coordinators()).hasSize(3).allSatisfy(dialled -> {
            int hub = wiring.coordinator(dialled.name()).sitePort();
            assertThat(wiring.network().routes())
                    .contains(new Network.Route("union", dialled.name(), dialled.port(), hub, true));
        });
    }

    @Test
    void aCoordinatorReachesEachPeerOverALinkThatCanBeCut() {
        CoordinatorConfig.Peer peer =
                wiring.coordinator("coordinator-3").coordinators().getFirst();
        int port = Integer.parseInt(peer.ledger().split(":")[1]);
        int ledger = wiring.coordinator("coordinator-1").ledgerPort();
        assertThat(wiring.network().routes())
                .contains(new Network.Route("coordinator-3", "coordinator-1", port, ledger, false));
    }

    @Test
    void losingASitesStateLosesNeitherItsKeysNorItsSource() {
        SiteConfig site = wiring.site("bank");
        assertThat(List.of(site.sourceDir(), site.tls().privateKey(), site.siteSecret(), site.policyFile()))
                .noneMatch(path -> path.startsWith(site.stateDir()));
    }

    @Test
    void scanThreadsFollowASitesShareOfTheRows() {
        Map<String, Double> shares = Map.of("large", 0.24, "small", 0.01, "partner", 1.0);
        assertThat(CpuShare.of("large", shares, 32)).isEqualTo(new CpuShare(17, 5));
        assertThat(CpuShare.of("small", shares, 32)).isEqualTo(new CpuShare(2, 15));
        assertThat(CpuShare.of("partner", shares, 2)).isEqualTo(new CpuShare(2, 0));
    }

    @Test
    void aPartnerWithFewColumnsGetsAsMuchAsTheLargestLender() {
        Map<String, Double> shares = Map.of("large", 0.24, "narrow", 0.1, "wide", 1.0);
        assertThat(CpuShare.ofPartner("narrow", shares, 8)).isEqualTo(new CpuShare(5, 5));
        assertThat(CpuShare.ofPartner("wide", shares, 8)).isEqualTo(CpuShare.of("wide", shares, 8));
    }

    @Test
    void onlyThePartnersOfAClusterAreRaised() {
        ClusterLayout joined = new ClusterLayout(
                "--rows 1",
                new TreeMap<>(Map.of("bank", 0.75, "union", 0.1, "bureau", 0.1)),
                List.of("bureau"),
                List.of(),
                COORDINATORS,
                new TreeMap<>(),
                "secret",
                ClusterSettings.STAND_IN,
                20_000,
                Set.of());
        Wiring wired = new Wiring(new RunFolder(Path.of("run")), joined);

        assertThat(wired.cpuShare("bureau")).isEqualTo(wired.cpuShare("bank")).isNotEqualTo(wired.cpuShare("union"));
    }

    @Test
    void aClusterMovesWhenOneOfItsPortsIsTaken() throws IOException {
        Ports free = layout.ports().orFreeOnes();
        try (var _ = new ServerSocket(free.metrics("union"))) {
            assertThat(free.orFreeOnes().first()).isNotEqualTo(free.first()).isBetween(10_000, 32_767);
        }
    }
}
