package org.larkspur.coordinator;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.api.ApiConfig;
import org.larkspur.coordinator.api.OpenIdProvider;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.Retention;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.protocol.identity.Credentials;

/**
 * One coordinator's settings, as a JSON file whose keys are these names in snake case.
 *
 * @param name as in its certificate
 * @param stateDir the ledger; emptying it is a lost disk
 * @param markDir a few bytes that tell an old or empty {@code stateDir} from a current one, so on another disk
 * @param certificate PEM, like {@code privateKey} and {@code ca}; valid for the hosts that it is reached at
 * @param tokensFile a line for each token: its SHA-256 in hexadecimal, a space and the analyst's name
 * @param signIn the providers at which analysts may sign in instead
 * @param operators who may list and cancel anyone's jobs, and set priorities
 * @param bindHost the interface on which the three ports are opened
 * @param wanMbit what its wide-area link carries each way, by which plans are priced; 1000 if it is left out
 * @param retentionDays for how long an ended job is kept; the longest of all the coordinators' settings counts
 * @param retentionJobs how many ended jobs the analysts may hold together
 * @param retentionGib how much their scripts, plans and results may take together
 * @param sites every site of the consortium
 * @param coordinators all of them, this one included
 */
public record CoordinatorConfig(
        String name,
        Path stateDir,
        Path markDir,
        Path certificate,
        Path privateKey,
        Path ca,
        Path tokensFile,
        List<OpenIdProvider> signIn,
        List<String> operators,
        String bindHost,
        int apiPort,
        int sitePort,
        int ledgerPort,
        double wanMbit,
        double retentionDays,
        int retentionJobs,
        double retentionGib,
        List<String> sites,
        List<Peer> coordinators) {
    private static final double GIB = 1 << 30;
    public static final double RETENTION_DAYS =
            (double) Retention.STANDARD.age().toDays();
    public static final int RETENTION_JOBS = Retention.STANDARD.jobs();
    public static final double RETENTION_GIB = Retention.STANDARD.bytes() / GIB;

    /**
     * @param api where analysts reach it
     * @param ledger the host and port at which this coordinator reaches its ledger port; each may have its own route
     */
    public record Peer(String name, URI api, String ledger) {
        InetSocketAddress ledgerAddress() {
            URI parsed = URI.create("tcp://" + ledger);
            return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
        }
    }

    public CoordinatorConfig {
        if (!(wanMbit > 0)) {
            throw new IllegalArgumentException("wan_mbit must be positive");
        }
        if (!(retentionDays > 0 && retentionJobs > 0 && retentionGib > 0)) {
            throw new IllegalArgumentException("retention_days, retention_jobs and retention_gib must be positive");
        }
        signIn = List.copyOf(signIn);
        operators = List.copyOf(operators);
        sites = List.copyOf(sites);
        coordinators = List.copyOf(coordinators);
        if (coordinators.stream().noneMatch(peer -> peer.name().equals(name))) {
            throw new IllegalArgumentException("the coordinators must include " + name + " itself");
        }
        if (stateDir.toAbsolutePath().toString().contains(",")) {
            // Ratis would take it for a list of folders.
            throw new IllegalArgumentException(
                    "the path of state_dir must have no comma: " + stateDir.toAbsolutePath());
        }
        if (markDir.toAbsolutePath()
                .normalize()
                .startsWith(stateDir.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException("mark_dir must lie outside state_dir, or it would be lost with it");
        }
    }

    public static CoordinatorConfig read(Path file) throws IOException {
        return JsonFile.read(
                file,
                CoordinatorConfig.class,
                Map.of(
                        "sign_in",
                        List.of(),
                        "sign_in[].names_are_verified",
                        false,
                        "sign_in[].subjects",
                        Map.of(),
                        "operators",
                        List.of(),
                        "wan_mbit",
                        "1000",
                        "retention_days",
                        RETENTION_DAYS,
                        "retention_jobs",
                        RETENTION_JOBS,
                        "retention_gib",
                        RETENTION_GIB));
    }

    CoordinatorConfig withSites(List<String> others) {
        return new CoordinatorConfig(
                name,
                stateDir,
                markDir,
                certificate,
                privateKey,
                ca,
                tokensFile,
                signIn,
                operators,
                bindHost,
                apiPort,
                sitePort,
                ledgerPort,
                wanMbit,
                retentionDays,
                retentionJobs,
                retentionGib,
                others,
                coordinators);
    }

    List<SiteId> siteIds() {
        return sites.stream().map(SiteId::new).toList();
    }

    double wanBytesPerSecond() {
        return wanMbit * 1e6 / Byte.SIZE;
    }

    public void write(Path file) throws IOException {
        JsonFile.write(file, this);
    }

    /** All that it listens on. */
    List<InetSocketAddress> addresses() {
        return (coordinators.size() > 1 ? List.of(apiPort, sitePort, ledgerPort) : List.of(apiPort, sitePort))
                .stream().map(port -> new InetSocketAddress(bindHost, port)).toList();
    }

    public LedgerConfig ledger() throws IOException {
        return ledger(Credentials.load(ca, certificate, privateKey));
    }

    LedgerConfig ledger(Credentials credentials) {
        Map<String, InetSocketAddress> peers = coordinators.stream()
                .filter(peer -> !peer.name().equals(name))
                .collect(Collectors.toMap(Peer::name, Peer::ledgerAddress));
        return new LedgerConfig(
                credentials, stateDir, markDir, new InetSocketAddress(bindHost, ledgerPort), peers, retention());
    }

    Retention retention() {
        return new Retention(
                Retention.ageOfAtLeast(retentionDays),
                retentionJobs,
                (long) (retentionGib * GIB),
                Retention.STANDARD.logEntries());
    }

    ApiConfig api(Credentials credentials) {
        return new ApiConfig(
                new InetSocketAddress(bindHost, apiPort),
                credentials.sslContext(),
                credentials.validUntil(),
                tokensFile,
                signIn,
                Set.copyOf(operators),
                coordinators.stream().collect(Collectors.toMap(Peer::name, Peer::api)));
    }
}
