package org.larkspur.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.Gateway;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/**
 * A real site, from store to gateway. Its scan and its log keep their own threads, so simulated time stands still until
 * it has dealt with each message.
 */
final class SimulatedSite {
    /** Only a site that will never reply takes this long. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final int LAST_PIN_MILLIS = 60_000;

    final SiteId id;

    private final int index;
    private final Path root;
    private final Timeline timeline;
    private final Network network;
    private final Map<String, SimulatedCoordinator> coordinators;
    private final Map<DataVersion, Integer> editions = new HashMap<>();
    private final BlockingQueue<Wire.Stamp> replies = new LinkedBlockingQueue<>();
    private final Map<Wire.Stamp, Long> termsOfStamps = new HashMap<>();
    private long highestTerm;
    private Life life;
    private SiteStore store;
    private BoundaryLog log;
    private Evaluator evaluator;
    private Gateway gateway;

    SimulatedSite(
            int index,
            Path parent,
            Timeline timeline,
            Network network,
            Map<String, SimulatedCoordinator> coordinators) {
        this.id = new SiteId("lender-" + (index + 1));
        this.index = index;
        this.root = parent.resolve(id.name());
        this.timeline = timeline;
        this.network = network;
        this.coordinators = coordinators;
    }

    Life life() {
        return life;
    }

    int editionOf(DataVersion version) {
        return Objects.requireNonNull(editions.get(version), "a version that was never published");
    }

    void start() {
        life = new Life(id.name(), timeline);
        try {
            Files.createDirectories(root);
            Secret secret = new Secret(Files.writeString(root.resolve("secret"), "sixteen bytes or more"));
            SitePolicy.OPEN.write(root.resolve("policy.json"));
            PolicyFile policy = new PolicyFile(root.resolve("policy.json"));
            Path marks = root.resolve("marks");
            // The grace runs on the real clock, so here only a leader's word ends it.
            StoreSettings settings = new StoreSettings(
                    id, root.resolve("state"), marks.resolve("store"), secret, secret, () -> 50, Duration.ofDays(1));
            store = SiteStore.open(settings, Editions.sources(index, 0));
            log = BoundaryLog.open(id, root.resolve("log"), root.resolve("log-copy"));
            evaluator = new Evaluator(1, 16 << 20, root.resolve("spill"));
            gateway = new Gateway(marks, store, policy, log, evaluator, Optional.empty(), life);
        } catch (IOException e) {
            throw new AssertionError(id + " does not start", e);
        }
        if (editions.isEmpty()) {
            editions.put(store.current().version(), 0);
        }
        life.every(Duration.ofSeconds(1), () -> store.upkeep(0));
        gateway.dial(
                dialer(),
                coordinators.keySet().stream()
                        .map(name -> new Endpoint(name, "", 0))
                        .toList());
    }

    /** Its memory is lost, and all that was on its way to it. Its disks stay. */
    void stop() {
        if (life.isOver()) {
            return;
        }
        life.end();
        gateway.close();
        try {
            log.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        evaluator.close();
        store.close();
    }

    void publish() {
        int edition = editions.size();
        try {
            editions.put(store.publish(Editions.sources(index, edition)), edition);
        } catch (IOException e) {
            throw new AssertionError(id + " cannot publish", e);
        }
        flushLog();
    }

    /** Intermediates, and versions other than the current one. */
    long held() {
        store.upkeep(0);
        return evaluator.gauges().intermediates() + store.versionsHeld() - 1;
    }

    /** The thread that finished the last step drops that step's pin only after it has replied. */
    long heldInTheEnd() {
        for (int millis = 0; held() > 0 && millis < LAST_PIN_MILLIS; millis++) {
            LockSupport.parkNanos(1_000_000);
        }
        return held();
    }

    private Dialer dialer() {
        return new Dialer() {
            @Override
            public Link dial(Endpoint coordinator, LinkKind kind, Link.Listener listener) {
                Socket socket = new Socket(life, SimulatedSite.this::sent);
                socket.listen(new Link.Listener() {
                    @Override
                    public void received(ByteString message) {
                        Wire.ToSite parsed = Messages.parse(Wire.ToSite.getDefaultInstance(), message);

                        listener.received(message);
                        if (kind == LinkKind.MAIN) {
                            finish(parsed);
                        }
                    }

                    @Override
                    public void closed() {
                        listener.closed();
                    }
                });
                network.connect(socket, coordinators.get(coordinator.name()), kind);
                return socket;
            }

            @Override
            public void close() {}
        };
    }

    private void sent(ByteString bytes) {
        Wire.FromSite message = Messages.parse(Wire.FromSite.getDefaultInstance(), bytes);
        if (message.hasReply()) {
            replies.add(message.getReply().getStamp());
        }
    }

    /** Each request of the newest leader gets one reply, and a deposed leader's gets none. */
    private void finish(Wire.ToSite message) {
        switch (message.getKindCase()) {
            case OPEN ->
                awaitReply(message.getOpen().getTerm(), message.getOpen().getStamp());
            case STEP ->
                awaitReply(message.getStep().getTerm(), message.getStep().getStamp());
            case CLOSE -> highestTerm = Math.max(highestTerm, message.getClose().getTerm());
            case CALL_OFF -> {}

            case BEAT, KIND_NOT_SET -> {
                highestTerm = Math.max(highestTerm, message.getBeat().getTerm());
                flushLog();
            }
        }
        assertThat(replies)
                .as("replies of %s to a deposed leader, or to nothing", id)
                .isEmpty();
    }

    private void awaitReply(long term, Wire.Stamp stamp) {
        assertThat(termsOfStamps.computeIfAbsent(stamp, _ -> term))
                .as("two leaders used one stamp at %s", id)
                .isEqualTo(term);
        if (term < highestTerm) {
            timeline.note(id + " is asked by a deposed leader");
            flushLog();
            return;
        }
        highestTerm = term;
        try {
            assertThat(replies.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .as("the reply of %s", id)
                    .isEqualTo(stamp);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AssertionError(e);
        }
    }

    private void flushLog() {
        log.append(List.of()).join();
    }
}
