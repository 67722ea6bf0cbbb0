package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.X;
import static org.larkspur.cli.links.Questions.scalar;
import static org.larkspur.cli.links.Questions.sums;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.LinkDialer;
import org.larkspur.protocol.link.LinkServer;
import org.larkspur.protocol.link.Scheduler;

/** Jobs in which every step has a different answer, so that a reply in the wrong place would show. */
@Timeout(120)
class RandomFaultsTest {
    private static final int JOBS = 8;

    private final AtomicBoolean faultsAreOver = new AtomicBoolean();
    private final AtomicInteger steps = new AtomicInteger();

    @TempDir
    Path root;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void overASimulatedNetworkThatAlsoRepeatsOldReplies(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        try (Simulation world = new Simulation(root).started()) {
            Map<SiteId, List<Wire.FromSite>> replies = new HashMap<>();
            SplittableRandom echoes = random.split();
            world.tamper = (site, message) -> {
                if (!message.getReply().hasAnswers()) {
                    return List.of(message);
                }
                List<Wire.FromSite> earlier = replies.computeIfAbsent(site, _ -> new ArrayList<>());
                earlier.add(message);
                return List.of(
                        earlier.get(Math.max(0, earlier.size() - 1 - echoes.nextInt(3 * JOBS))), message, message);
            };
            List<Future<Long>> jobs = IntStream.range(0, JOBS)
                    .mapToObj(job -> world.begin(() -> run(world.hub(), job)))
                    .toList();
            for (int fault = 0; fault < 12; fault++) {
                int progress = steps.get() + JOBS;
                world.until(() -> steps.get() >= progress || jobs.stream().anyMatch(Future::isDone));
                strike(world, random.nextBoolean() ? world.lender1 : world.lender2, random);
                world.advance(10);
            }
            faultsAreOver.set(true);
            for (Future<Long> job : jobs) {
                assertThat(world.finish(job)).as("tries that were repeated").isPositive();
            }
        }
    }

    @Test
    void overRealSocketsWhileSitesRestart() throws Exception {
        Authority authority = Authority.create();
        List<TestSite> sites = List.of(new TestSite(root, "lender-1", LOANS), new TestSite(root, "lender-2", LOANS));
        try (Hub hub = new Hub(sites.stream().map(site -> site.id).toList(), new MemoryRegister(), Scheduler.system());
                LinkServer server = LinkServer.listen(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        authority.issueToCoordinator("coordinator-1", List.of()),
                        hub,
                        new ProtocolVersion())) {
            hub.lead(1);
            List<Endpoint> endpoints = List.of(new Endpoint("coordinator-1", "127.0.0.1", server.port()));
            for (TestSite site : sites) {
                site.start(
                        new LinkDialer(authority.issueToSite(site.id.name()), new ProtocolVersion()),
                        endpoints,
                        Scheduler.system());
            }
            List<FutureTask<Long>> jobs = IntStream.range(0, JOBS)
                    .mapToObj(job -> new FutureTask<>(() -> run(hub, job)))
                    .toList();
            jobs.forEach(Thread.ofVirtual()::start);
            for (int restart = 0; restart < 6; restart++) {
                int progress = steps.get() + 20 * JOBS;
                while (steps.get() < progress && jobs.stream().noneMatch(Future::isDone)) {
                    Thread.sleep(5);
                }
                TestSite site = sites.get(restart % sites.size());
                site.close();
                site.start(
                        new LinkDialer(authority.issueToSite(site.id.name()), new ProtocolVersion()),
                        endpoints,
                        Scheduler.system());
            }
            faultsAreOver.set(true);
            for (Future<Long> job : jobs) {
                assertThat(job.get()).as("tries that were repeated").isPositive();
            }
            for (TestSite site : sites) {
                site.close();
            }
        }
    }

    private static void strike(Simulation world, TestSite site, SplittableRandom random) throws Exception {
        String name = site.id.name();
        switch (random.nextInt(4)) {
            case 0 -> world.restart(site);
            case 1 ->
                world.connections.get(random.nextInt(world.connections.size())).reset();
            case 2 -> {
                world.cut(name);
                world.advance(random.nextInt(1, 40));
                world.heal(name);
            }
            default -> {
                world.setPaused(name, true);
                world.advance(random.nextInt(1, 40));
                world.setPaused(name, false);
            }
        }
    }

    private long run(Hub hub, int job) throws InterruptedException {
        try (Federation federation = hub.open(Questions.attempt("job-" + job), Questions.SUBMISSION, Set.of(LOANS))) {
            int step = 0;
            while (!faultsAreOver.get()) {
                int factor = ++step * JOBS + job;
                Answer right = scalar(factor * TestSite.sum(1, 0));
                assertThat(Questions.ask(federation, sums(X.select(1).times(Matrix.scalar(factor)))))
                        .containsExactly(right, right);
                steps.incrementAndGet();
            }
            return federation.traffic().roundTrips() - 1 - step;
        }
    }
}
