package org.larkspur.coordinator;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.api.ApiServer;
import org.larkspur.coordinator.api.Sites;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.coordinator.federation.SiteHealth;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Leadership;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.coordinator.ledger.RetentionAgreement;
import org.larkspur.coordinator.ledger.SiteReport;
import org.larkspur.coordinator.ledger.StopDeadline;
import org.larkspur.coordinator.ledger.Succession;
import org.larkspur.coordinator.ledger.migration.InheritedJobs;
import org.larkspur.coordinator.ledger.migration.Migration;
import org.larkspur.coordinator.warmup.CoordinatorWarmUp;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.WarmUp;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Revocations;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.link.LinkServer;
import org.larkspur.protocol.link.PortWait;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator, put together: the ledger, the hub for the sites, the jobs and the API. */
public final class CoordinatorNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

    private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);

    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final StopDeadline stopDeadline;
    private Ledger ledger;
    private Revocations revocations;
    /** From this node's start. A wall clock that jumps must not end it, or one jump everywhere would stop all three. */
    private Duration certifiedFor;

    private CoordinatorNode(ConfigFile settings) throws IOException {
        stopDeadline =
                new StopDeadline(settings.config().stateDir(), settings.config().markDir());
        try {
            assemble(settings.config());
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Runs a coordinator until the thread is interrupted. A write that fails, as on a full disk, stops the ledger for
     * good, so the coordinator is then put together anew. To the others that is only a restart. The same is done when
     * the file's list of sites or the revocation list changes, so that nothing of a removed node is left in any part.
     *
     * @throws IOException if it cannot start the first time
     */
    public static void serve(Path file) throws IOException, InterruptedException {
        serve(file, System::nanoTime);
    }

    static void serve(Path file, LongSupplier nanos) throws IOException, InterruptedException {
        ConfigFile settings = new ConfigFile(file);
        // Before the ledger opens, since a leader that then failed to listen would have spent an attempt of each job.
        for (InetSocketAddress address : settings.config().addresses()) {
            PortWait.untilFree(address, PortWait.PATIENCE, LOG::warn);
        }
        for (CoordinatorNode next = new CoordinatorNode(settings); ; next = startOnceAble(settings)) {
            try (CoordinatorNode node = next) {
                node.awaitReasonToRestart(settings, nanos);
            }
        }
    }

    private void awaitReasonToRestart(ConfigFile settings, LongSupplier nanos) throws InterruptedException {
        long began = nanos.getAsLong();
        while (ledger.status().role() != ReplicaStatus.Role.STOPPED) {
            Thread.sleep(WATCH_PERIOD);
            if (settings.reread()) {
                return;
            }
            if (revocations.haveGrown()) {
                LOG.info("a certificate has been revoked, so the coordinator starts again");
                return;
            }
            // Its open links would keep it the leader, though no analyst can reach it. No peer accepts a new one.
            if (settings.config().coordinators().size() > 1
                    && ledger.status().role() == ReplicaStatus.Role.LEADER
                    && Duration.ofNanos(nanos.getAsLong() - began).compareTo(certifiedFor) > 0) {
                LOG.error("the certificate has expired, so the coordinator starts again, and another may lead");
                return;
            }
        }
        LOG.error(
                "the ledger has stopped, most likely since it could not write to its disk; the coordinator will start again once it can");
    }

    private static CoordinatorNode startOnceAble(ConfigFile settings) throws InterruptedException {
        String trouble = null;
        while (true) {
            Thread.sleep(WATCH_PERIOD);
            settings.reread();
            try {
                return new CoordinatorNode(settings);
            } catch (IOException | RuntimeException e) {
                if (!e.toString().equals(trouble)) {
                    LOG.warn("the coordinator cannot start yet: {}", e.toString());
                }
                trouble = e.toString();
            }
        }
    }

    /** Each part waits for its threads, any of which may be stuck. */
    @Override
    public void close() {
        stopDeadline.run(this::closeParts);
    }

    private void closeParts() {
        while (!parts.isEmpty()) {
            try {
                parts.pop().close();
            } catch (Exception e) {
                LOG.warn("a part of the coordinator did not stop cleanly", e);
            }
        }
    }

    private void assemble(CoordinatorConfig config) throws IOException {
        revocations = new Revocations(config.ca(), config.markDir());
        Credentials credentials = Credentials.load(revocations.trust(), config.certificate(), config.privateKey());
        if (!credentials.identity().equals(new Identity(config.name(), Role.COORDINATOR))) {
            throw new IOException(
                    config.certificate() + " is not the certificate of a coordinator named " + config.name());
        }
        certifiedFor = Duration.between(Instant.now(), credentials.validUntil());
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Metrics.addRegistry(meters);
        parts.push(() -> Metrics.removeRegistry(meters));

        LedgerConfig ledgerConfig = config.ledger(credentials);
        Migration.run(ledgerConfig);
        ledger = own(new Ledger(ledgerConfig));
        own(new InheritedJobs(ledgerConfig, ledger.imports()));
        LedgerRegister register = own(new LedgerRegister(ledger));
        RetentionAgreement retention = own(new RetentionAgreement(ledgerConfig, ledger));
        Hub hub = own(new Hub(config.siteIds(), register, Scheduler.system(), config.wanBytesPerSecond()));
        MembershipReview membership = new MembershipReview(config.siteIds(), register, hub::isMissed);
        own(LinkServer.listen(
                new InetSocketAddress(config.bindHost(), config.sitePort()), credentials, hub, ledger.protocol()));
        Jobs jobs = own(new Jobs(
                ledger,
                config.markDir(),
                new Driver(hub),
                JobLimits.STANDARD.among(config.sites().size()),
                hub::waitingFor));
        hub.keepVersionsWhile(jobs::isPending);
        hub.putFirst(jobs::isShort);
        hub.holdVersions(jobs::heldVersions);
        FatalErrors.beforeExit(jobs::dying);
        // The leader term ends before any part goes, so that no job is failed for what stopping does to it.
        ledger.start(new LeadershipListener(ledger, register, retention, membership, hub, jobs));
        parts.push(ledger);
        own(new ApiServer(
                config.api(credentials),
                ledger,
                jobs,
                new Sites(
                        choice -> hub.among(choice).catalog(),
                        hub::health,
                        hub::unheardFounders,
                        hub::formerAnchors,
                        membership::remove),
                meters));
        own(new LeadReview(
                ledger,
                Set.copyOf(config.sites()),
                () -> candidacy(hub, credentials),
                hub::sitesOfAttempts,
                System::nanoTime));
        measure(meters, ledger, jobs, hub);
        if (WarmUp.isWanted()) {
            own(new CoordinatorWarmUp(
                    config.api(credentials), () -> !ledger.unfinished().isEmpty()));
        }
        LOG.info(
                "{} serves analysts on port {} and sites on port {}",
                config.name(),
                config.apiPort(),
                config.sitePort());
    }

    private static Optional<Succession.Candidacy> candidacy(Hub hub, Credentials credentials) {
        Set<String> heard = hub.sitesHeard().stream().map(SiteId::name).collect(Collectors.toSet());
        return Optional.of(new Succession.Candidacy(heard))
                .filter(_ -> hub.keepsUp() && Instant.now().isBefore(credentials.validUntil()));
    }

    private static void measure(MeterRegistry meters, Ledger ledger, Jobs jobs, Hub hub) {
        new JvmMemoryMetrics().bindTo(meters);
        Map<String, Supplier<Number>> gauges = Map.of(
                "leads",
                () -> ledger.status().role() == ReplicaStatus.Role.LEADER ? 1 : 0,
                "jobs.running",
                () -> jobs.load().running(),
                "jobs.queued",
                () -> jobs.load().queued(),
                "jobs.waiting.for.memory",
                () -> jobs.load().waitingForMemory(),
                "jobs.memory.bytes",
                () -> jobs.load().memoryBytes(),
                "oldest.waiting.job.seconds",
                () -> jobs.load().oldestWaiting().toSeconds(),
                "sites.reachable",
                () -> hub.health().stream().filter(SiteHealth::reachable).count());
        gauges.forEach((name, value) ->
                Gauge.builder("larkspur.coordinator." + name, value).register(meters));
        Map<String, ToDoubleFunction<SiteHealth>> ofEachSite = Map.of(
                "site.reachable",
                site -> site.reachable() ? 1 : 0,
                "site.silence.seconds",
                site -> site.silence().toMillis() / 1e3,
                "site.round.trip.seconds",
                site -> site.rates().roundTripSeconds(),
                "site.received.bytes",
                SiteHealth::bytesFrom,
                "site.sent.bytes",
                SiteHealth::bytesTo);
        for (SiteHealth listed : hub.health()) {
            ofEachSite.forEach(
                    (name, value) -> gaugeOf(listed.site(), name, value, hub).register(meters));
        }
    }

    private static Gauge.Builder<Supplier<Number>> gaugeOf(
            SiteId site, String name, ToDoubleFunction<SiteHealth> value, Hub hub) {
        Supplier<Number> now = () -> hub.health().stream()
                .filter(health -> health.site().equals(site))
                .mapToDouble(value)
                .sum();
        return Gauge.builder("larkspur.coordinator." + name, now).tag("site", site.name());
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }

    /** Jobs run only while the hub leads, so they start after it and stop before it. */
    private record LeadershipListener(
            Ledger ledger,
            LedgerRegister register,
            RetentionAgreement retention,
            MembershipReview membership,
            Hub hub,
            Jobs jobs)
            implements Leadership {
        @Override
        public void lead(LeaderTerm leaderTerm) {
            register.writeUnder(leaderTerm);
            retention.lead(leaderTerm);
            membership.lead(leaderTerm);
            hub.lead(
                    leaderTerm.term(),
                    ledger.unfinished().stream()
                            .filter(job -> job.attempt() > 0)
                            .map(job -> new AttemptId(job.id(), job.attempt()))
                            .toList());
            jobs.lead(leaderTerm);
        }

        @Override
        public Map<SiteId, Optional<SiteReport>> reports() {
            return hub.reports();
        }

        @Override
        public void stepDown() {
            membership.stepDown();
            hub.leaveAttemptsOpen();
            jobs.stepDown();
            hub.stepDown();
        }
    }
}
