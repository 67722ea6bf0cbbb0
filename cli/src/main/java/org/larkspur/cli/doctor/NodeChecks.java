package org.larkspur.cli.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.cli.DataFile;
import org.larkspur.cli.Json;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.policy.LibraryConsent;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.SiteStore;

/** The checks that are made on a node's own machine. */
final class NodeChecks {
    private NodeChecks() {}

    static List<Finding> of(Path config) throws IOException, InterruptedException {
        boolean isCoordinator = Json.MAPPER.readTree(Files.readAllBytes(config)).has("ledger_port");
        return isCoordinator ? ofCoordinator(CoordinatorConfig.read(config)) : ofSite(SiteConfig.read(config));
    }

    private static List<Finding> ofSite(SiteConfig site) throws InterruptedException {
        SiteConfig.Tls tls = site.tls();
        KeyChecks keys = new KeyChecks(
                new Identity(site.name(), Role.SITE), tls.authority(), tls.certificate(), tls.privateKey());
        List<Finding> findings = new ArrayList<>(keys.run(Instant.now()));
        findings.add(KeyChecks.secret("site secret", site.siteSecret()));
        findings.add(KeyChecks.secret("key digest secret", site.keyDigestSecret()));
        findings.add(Finding.of("policy", () -> {
            SitePolicy policy = new PolicyFile(site.policyFile()).current();
            if (new LibraryConsent(Optional.of(site.markDir())).isNeededFor(policy)) {
                return Finding.warning("policy", LibraryConsent.NEEDED_WARNING);
            }
            return policy.needsApprovals()
                    ? Finding.ok("policy", "only approved scripts, with a threshold of " + policy.threshold() + " rows")
                    : Finding.warning("policy", SitePolicy.ANY_SCRIPT_WARNING);
        }));
        findings.addAll(ofData(site.sourceDir(), site.stateDir(), site.markDir()));
        findings.add(DiskChecks.room("boundary log", site.boundaryLog(), 0));
        findings.add(DiskChecks.apart("boundary log's copy", site.boundaryLogCopy(), site.boundaryLog()));
        site.boundaryLogArchives().forEach(archive -> findings.add(DiskChecks.room("log archive", archive, 0)));
        findings.add(DiskChecks.apart("marks", site.markDir(), site.stateDir()));
        site.coordinators()
                .forEach(peer ->
                        findings.add(Reachability.forSite(new Endpoint(peer.name(), peer.host(), peer.port()), keys)));
        URI pages =
                URI.create("http://" + site.http().host() + ":" + site.http().port());
        ProtocolChecks.healthOf(pages, tls.authority())
                .ifPresentOrElse(
                        health -> {
                            findings.add(ProtocolChecks.in(health));
                            String state = health.path("state").asText();
                            if (state.equals("starting")) {
                                findings.add(Finding.warning(
                                        "service", "the site is still starting, or rebuilds its store"));
                            } else if (!state.equals("serving")) {
                                findings.add(Finding.failed(
                                        "service", state + ", so nothing leaves; the site's output says what to do"));
                            }
                        },
                        () -> findings.add(ofSilent(
                                "site",
                                pages,
                                List.of(site.boundaryLog(), site.boundaryLogCopy(), site.markDir(), site.stateDir()))));
        return findings;
    }

    /** The source gives only the first version, so a site that has one needs neither its files nor room for them. */
    static List<Finding> ofData(Path source, Path state, Path marks) {
        if (SiteStore.hasPublished(marks.resolve("store"))) {
            return List.of(Finding.ok("source data", "has been imported"), DiskChecks.room("state", state, 0));
        }
        return List.of(
                Finding.of("source data", () -> Finding.ok("source data", datasetsIn(source))),
                Finding.of("state", () -> DiskChecks.room("state", state, sizeOf(source))));
    }

    /** Only the start itself can make all of its checks, so a node that has run and is now down is never called sound. */
    private static Finding ofSilent(String node, URI pages, List<Path> folders) {
        return Finding.of("service", () -> {
            for (Path folder : folders) {
                if (hasFiles(folder)) {
                    return Finding.failed(
                            "service",
                            "the %s does not answer at %s. Start it; if it exits, its output says why"
                                    .formatted(node, pages));
                }
            }
            return Finding.warning("service", "the " + node + " has not been started yet");
        });
    }

    private static boolean hasFiles(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.anyMatch(entry -> !entry.endsWith("lost+found"));
        }
    }

    private static List<Finding> ofCoordinator(CoordinatorConfig config) throws InterruptedException {
        KeyChecks keys = new KeyChecks(
                new Identity(config.name(), Role.COORDINATOR), config.ca(), config.certificate(), config.privateKey());
        List<Finding> findings = new ArrayList<>(keys.run(Instant.now()));
        findings.add(KeyChecks.tokens(config.tokensFile(), Instant.now()));
        findings.add(DiskChecks.room("ledger", config.stateDir(), 0));
        findings.add(DiskChecks.apart("marks", config.markDir(), config.stateDir()));
        for (CoordinatorConfig.Peer peer : config.coordinators()) {
            if (!peer.name().equals(config.name())) {
                URI address = URI.create("tls://" + peer.ledger());
                findings.add(Reachability.of(peer.name(), address.getHost(), address.getPort(), keys));
            } else {
                findings.add(keys.covers(peer.api().getHost()));
                ProtocolChecks.at(peer.api(), config.ca()).ifPresent(findings::add);
                Optional<JsonNode> health = ProtocolChecks.healthOf(peer.api(), config.ca());
                findings.add(
                        health.isPresent()
                                ? ofService(health.get(), config)
                                : ofSilent("coordinator", peer.api(), List.of(config.markDir(), config.stateDir())));
            }
        }
        return findings;
    }

    /** Only a leader hears that the sites refuse the ledger, so a follower's own word is not enough. */
    private static Finding ofService(JsonNode health, CoordinatorConfig config) throws InterruptedException {
        String role = health.path("role").asText();
        for (CoordinatorConfig.Peer peer : config.coordinators()) {
            if (role.equals("follower")
                    && peer.name().equals(health.path("leader").asText())) {
                return ofFollower(
                        peer.name(),
                        ProtocolChecks.healthOf(peer.api(), config.ca())
                                .map(own -> own.path("role").asText()));
            }
        }
        return ofRole(role);
    }

    /** @param leadersRole empty if the leader's API does not answer from here */
    static Finding ofFollower(String leader, Optional<String> leadersRole) {
        return leadersRole.equals(Optional.of("catching_up"))
                ? Finding.failed(
                        "service",
                        "follower of %s, which serves no job; its output says what it waits for".formatted(leader))
                : ofRole("follower");
    }

    static Finding ofRole(String role) {
        return role.equals("leader") || role.equals("follower")
                ? Finding.ok("service", role)
                : Finding.failed(
                        "service", role + ", so it serves no job; the coordinator's output says what it waits for");
    }

    private static String datasetsIn(Path folder) throws IOException {
        return DataFile.inSiteFolder(folder).stream().map(DataFile::dataset).collect(Collectors.joining(", "));
    }

    private static long sizeOf(Path folder) throws IOException {
        long bytes = 0;
        for (DataFile file : DataFile.inSiteFolder(folder)) {
            bytes += file.bytes();
        }
        return bytes;
    }
}
