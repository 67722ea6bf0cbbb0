package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.identity.Trust;

@Timeout(60)
class GrpcLinkTest {
    private static final Authority AUTHORITY = Authority.create();
    private static final Credentials COORDINATOR =
            AUTHORITY.issueToCoordinator("coordinator-1", List.of("coordinator-2"));
    private static final Credentials LENDER = AUTHORITY.issueToSite("lender-01");
    private static final ByteString HELLO = ByteString.copyFromUtf8("hello");

    private record Call(SiteId site, LinkKind kind, Link link, Heard heard) {}

    private static class Heard implements Link.Listener {
        final BlockingQueue<ByteString> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<Void> closed = new CompletableFuture<>();
        final AtomicInteger stirrings = new AtomicInteger();

        @Override
        public void received(ByteString message) {
            if (message.isEmpty()) {
                throw new IllegalArgumentException("empty");
            }
            messages.add(message);
        }

        @Override
        public void bytesArrived() {
            stirrings.incrementAndGet();
        }

        @Override
        public void closed() {
            closed.complete(null);
        }
    }

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final Heard site = new Heard();
    private final ProtocolVersion coordinatorSpeaks = new ProtocolVersion();
    private ProtocolVersion siteSpeaks = new ProtocolVersion();
    private LinkServer server;
    private LinkDialer dialer;

    @AfterEach
    void hangUp() {
        dialer.close();
        server.close();
    }

    @Test
    void messagesOfAnySizeArriveInOrderFromTheSiteThatTheCertificateNames(@TempDir Path folder) throws Exception {
        LENDER.save(folder);
        Link link = connect(COORDINATOR, Credentials.load(folder), "coordinator-1");
        List<ByteString> sent = IntStream.range(1, 3000)
                .mapToObj(i -> ByteString.copyFrom(new byte[i % 1000 == 0 ? 20 << 20 : i]))
                .toList();
        sent.forEach(link::send);
        Call call = calls.take();
        assertThat(call.site()).isEqualTo(new SiteId("lender-01"));
        assertThat(call.kind()).isEqualTo(LinkKind.BULK);
        assertThat(site.messages.take()).isEqualTo(HELLO);
        for (ByteString message : sent) {
            call.link().send(call.heard().messages.take());
            assertThat(site.messages.take().size()).isEqualTo(message.size());
        }
    }

    @Test
    void aLongMessageIsASignOfLifeBeforeItIsWhole() throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1");
        site.messages.take();
        int before = site.stirrings.get();
        calls.take().link().send(ByteString.copyFrom(new byte[8 << 20]));
        site.messages.take();
        assertThat(site.stirrings.get() - before).isGreaterThan(10);
    }

    @Test
    void theCoordinatorTooHearsALongMessageBeforeItIsWhole() throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1").send(ByteString.copyFrom(new byte[8 << 20]));
        Heard coordinator = calls.take().heard();

        coordinator.messages.take();

        assertThat(coordinator.stirrings.get()).isGreaterThan(10);
    }

    /** The path lets the handshake's 4 kB through, however they are cut into packets, and ends where more must pass. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noLinkComesUpUnlessFullPacketsPassBothWays(boolean lostFromSite) throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1");
        Heard behindPath = new Heard();
        InetAddress host = InetAddress.getLoopbackAddress();
        try (ServerSocket path = new ServerSocket(0, 1, host)) {
            dialer.dial(new Endpoint("coordinator-1", "127.0.0.1", path.getLocalPort()), LinkKind.MAIN, behindPath);
            try (Socket caller = path.accept();
                    Socket callee = new Socket(host, server.port())) {
                carry(caller, callee, lostFromSite ? 4000 : Integer.MAX_VALUE);
                carry(callee, caller, lostFromSite ? Integer.MAX_VALUE : 4000);

                while (!behindPath.closed.isDone()) {
                    assertThat(behindPath.messages.poll(10, TimeUnit.MILLISECONDS))
                            .isNull();
                }
            }
        }
    }

    private static void carry(Socket from, Socket to, int mostBytes) {
        Thread.startVirtualThread(new FutureTask<>(() -> {
            try (from;
                    to) {
                for (int left = mostBytes, next;
                        left > 0 && (next = from.getInputStream().read()) >= 0;
                        left--) {
                    to.getOutputStream().write(next);
                }
            }
            return null;
        }));
    }

    @Test
    void aMessageThatCannotBeHandledClosesBothEnds() throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1").send(ByteString.EMPTY);
        site.closed.get();
        calls.take().heard().closed.get();
    }

    @Test
    void theCoordinatorHearsTheSiteHangUp() throws Exception {
        Link link = connect(COORDINATOR, LENDER, "coordinator-1");
        site.messages.take();
        link.close();
        calls.take().heard().closed.get();
        site.closed.get();
    }

    @Test
    void aListenerThatBlocksHoldsUpNeitherAnotherLinkNorItsOwnSending() throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1");
        site.messages.take();
        Call first = calls.take();
        CompletableFuture<Void> released = new CompletableFuture<>();
        Heard blocked = new Heard() {
            @Override
            public void received(ByteString message) {
                super.received(message);
                released.join();
            }
        };
        Link second = dialer.dial(new Endpoint("coordinator-1", "127.0.0.1", server.port()), LinkKind.MAIN, blocked);
        blocked.messages.take();

        first.link().send(HELLO);
        second.send(HELLO);

        assertThat(site.messages.take()).isEqualTo(HELLO);
        assertThat(calls.take().heard().messages.take()).isEqualTo(HELLO);
        released.complete(null);
    }

    @Test
    void aStrangersCertificateIsTurnedAway() throws Exception {
        Credentials forged = Authority.create().issueToSite("lender-01");
        assertNothingPasses(
                COORDINATOR, new Credentials(LENDER.trust(), forged.certificate(), forged.key()), "coordinator-1");
        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void eitherEndTurnsARevokedCertificateAway(Role revoked, @TempDir Path folder) throws Exception {
        AUTHORITY.save(folder);
        for (Credentials node : List.of(revoked == Role.SITE ? LENDER : COORDINATOR, AUTHORITY.issueToSite("later"))) {
            node.save(folder);
            AUTHORITY.revoke(folder.resolve(Credentials.CERTIFICATE_FILE), folder);
        }
        Trust trust = Credentials.load(folder).trust();

        assertNothingPasses(
                new Credentials(trust, COORDINATOR.certificate(), COORDINATOR.key()),
                new Credentials(trust, LENDER.certificate(), LENDER.key()),
                "coordinator-1");
        assertThat(calls).isEmpty();
    }

    @Test
    void silentStrangersDisplaceOnlyEachOther() throws Exception {
        connect(COORDINATOR, LENDER, "coordinator-1");
        site.messages.take();
        List<SocketChannel> strangers = new ArrayList<>();
        try (Selector hungUp = Selector.open()) {
            while (strangers.size() <= HandshakeLimit.MOST_HANDSHAKES) {
                strangers.add(
                        SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.port())));
                strangers.getLast().configureBlocking(false).register(hungUp, SelectionKey.OP_READ);
            }
            hungUp.select();
            Heard newcomer = new Heard();
            dialer.dial(new Endpoint("coordinator-1", "127.0.0.1", server.port()), LinkKind.MAIN, newcomer);

            assertThat(newcomer.messages.take()).isEqualTo(HELLO);
            calls.take().link().send(HELLO);
            assertThat(site.messages.take()).isEqualTo(HELLO);
        } finally {
            for (SocketChannel stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aCoordinatorCannotSpeakAsASite() throws Exception {
        assertNothingPasses(COORDINATOR, AUTHORITY.issueToCoordinator("lender-01", List.of()), "coordinator-1");
        assertThat(calls).isEmpty();
    }

    @Test
    void aSiteCannotSpeakAsACoordinator() throws Exception {
        assertNothingPasses(AUTHORITY.issueToSite("coordinator-1"), LENDER, "coordinator-1");
    }

    @Test
    void oneCoordinatorCannotSpeakAsAnotherEvenIfItsCertificateListsThatHost() throws Exception {
        assertNothingPasses(COORDINATOR, LENDER, "coordinator-2");
    }

    @Test
    void bothEndsSayWhyASiteOfAnotherVersionIsTurnedAway() throws Exception {
        siteSpeaks = new ProtocolVersion(ProtocolVersion.CURRENT + 1);

        assertNothingPasses(COORDINATOR, LENDER, "coordinator-1");

        assertThat(calls).isEmpty();
        assertThat(coordinatorSpeaks.mismatches().get("lender-01"))
                .contains("version " + siteSpeaks.spoken(), "Upgrade this node");
        assertThat(siteSpeaks.mismatches().get("coordinator-1"))
                .contains("version " + ProtocolVersion.CURRENT, "Upgrade coordinator-1");
    }

    private void assertNothingPasses(Credentials answering, Credentials dialling, String expected) throws Exception {
        connect(answering, dialling, expected).send(HELLO);
        site.closed.get();
        assertThat(site.messages).isEmpty();
        for (Call call : calls) {
            call.heard().closed.get();
            assertThat(call.heard().messages).isEmpty();
        }
    }

    private Link connect(Credentials answering, Credentials dialling, String expected) throws IOException {
        server = LinkServer.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                answering,
                (name, kind, link) -> {
                    Heard heard = new Heard();
                    calls.add(new Call(name, kind, link, heard));
                    link.send(HELLO);
                    return Optional.of(heard);
                },
                coordinatorSpeaks);
        dialer = new LinkDialer(dialling, siteSpeaks);
        return dialer.dial(new Endpoint(expected, "127.0.0.1", server.port()), LinkKind.BULK, site);
    }
}
