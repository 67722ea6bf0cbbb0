package org.larkspur.coordinator;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;

class CoordinatorNodeTest {
    private static final String HOST = "127.0.0.1";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Authority authority = Authority.create();
    private final AtomicLong nanos = new AtomicLong();
    private final List<Thread> nodes = new ArrayList<>();

    @TempDir
    Path root;

    @AfterEach
    void stop() throws InterruptedException {
        for (Thread node : nodes) {
            while (!node.join(Duration.ofSeconds(1))) {
                node.interrupt();
            }
        }
    }

    /** Only a start reads the certificate, so a renewed one shows that the leader has dropped its links. */
    @Test
    void aLeaderWhoseCertificateRunsOutStartsAgain() throws Exception {
        List<CoordinatorConfig.Peer> peers = Stream.of("first", "second", "third")
                .map(name -> new CoordinatorConfig.Peer(
                        name, URI.create("https://" + HOST + ":" + freePort()), HOST + ":" + freePort()))
                .toList();
        for (CoordinatorConfig.Peer peer : peers) {
            serve(peer, peers);
        }
        List<Certificate> renewed = new ArrayList<>();
        for (CoordinatorConfig.Peer peer : peers) {
            await().atMost(PATIENCE).ignoreExceptions().until(() -> shownBy(peer) != null);
            renewed.add(certify(peer).certificate());
        }

        await().atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(3))
                .ignoreExceptions()
                .until(() -> {
                    nanos.addAndGet(Duration.ofDays(1000).toNanos());
                    for (CoordinatorConfig.Peer peer : peers) {
                        if (renewed.contains(shownBy(peer))) {
                            return true;
                        }
                    }
                    return false;
                });
    }

    private void serve(CoordinatorConfig.Peer self, List<CoordinatorConfig.Peer> peers) throws IOException {
        certify(self);
        Path folder = root.resolve(self.name());
        Path file = folder.resolve("config.json");
        // No site runs here, and without consent none of them would lead.
        Files.createFile(Files.createDirectory(folder.resolve("state")).resolve(LedgerConfig.ACCEPT_LOSS));
        new CoordinatorConfig(
                        self.name(),
                        folder.resolve("state"),
                        folder.resolve("marks"),
                        folder.resolve(Credentials.CERTIFICATE_FILE),
                        folder.resolve(Credentials.KEY_FILE),
                        folder.resolve(Credentials.AUTHORITY_FILE),
                        Files.createFile(folder.resolve("tokens")),
                        List.of(),
                        List.of(),
                        HOST,
                        self.api().getPort(),
                        freePort(),
                        self.ledgerAddress().getPort(),
                        1000,
                        CoordinatorConfig.RETENTION_DAYS,
                        CoordinatorConfig.RETENTION_JOBS,
                        CoordinatorConfig.RETENTION_GIB,
                        List.of("lender"),
                        peers)
                .write(file);
        nodes.add(Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            CoordinatorNode.serve(file, nanos::get);
            return null;
        })));
    }

    private Credentials certify(CoordinatorConfig.Peer peer) throws IOException {
        Credentials credentials = authority.issueToCoordinator(peer.name(), List.of(HOST));
        credentials.save(Files.createDirectories(root.resolve(peer.name())));
        return credentials;
    }

    private Certificate shownBy(CoordinatorConfig.Peer peer) throws IOException {
        Path trusted = root.resolve(peer.name()).resolve(Credentials.AUTHORITY_FILE);
        try (SSLSocket socket = (SSLSocket) Credentials.trusting(trusted)
                .getSocketFactory()
                .createSocket(HOST, peer.api().getPort())) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }

    private static int freePort() {
        return Coordinators.freeAddress().getPort();
    }
}
