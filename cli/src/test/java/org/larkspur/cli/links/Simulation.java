package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.coordinator.federation.SiteMembership;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;

/** Two lenders, a partner and two coordinators, all real, over a network and a clock that the test drives. */
final class Simulation implements AutoCloseable {
    static final String FIRST = "coordinator-1";
    static final String SECOND = "coordinator-2";

    /** A tick of 250 ms has room for six crossings of 40 ms. Jobs that never stop would otherwise stop the clock. */
    private static final int HOPS_PER_TICK = 6;

    final TestSite lender1;
    final TestSite lender2;
    final TestSite partner;
    final List<Connection> connections = new CopyOnWriteArrayList<>();
    final Map<SiteId, List<ByteString>> sentBy = new HashMap<>();
    BiFunction<SiteId, Wire.FromSite, List<Wire.FromSite>> tamper = (_, message) -> List.of(message);

    /** Is shown each connection before its messages move. */
    Consumer<Connection> spoil = _ -> {};

    private final Map<String, Hub> hubs = new HashMap<>();
    private final Map<String, ManualScheduler> clocks = new LinkedHashMap<>();
    private final Set<String> cutOff = new HashSet<>();
    private final Set<TestSite> running = new LinkedHashSet<>();
    SiteRegister register = new MemoryRegister(() -> this.elapsed);
    private final Map<Thread, Future<?>> jobs = new HashMap<>();
    private volatile Duration elapsed = Duration.ZERO;

    Simulation(Path root) throws IOException {
        lender1 = new TestSite(root, "lender-1", Questions.LOANS);
        lender2 = new TestSite(root, "lender-2", Questions.LOANS);
        partner = new TestSite(root, "partner-3", Questions.BUREAU);
        restart(FIRST);
        restart(SECOND);
        hub().lead(1);
    }

    Simulation started() throws Exception {
        for (TestSite site : List.of(lender1, lender2, partner)) {
            restart(site);
        }
        advance(1);
        return this;
    }

    Hub hub() {
        return hub(FIRST);
    }

    Hub hub(String coordinator) {
        return hubs.get(coordinator);
    }

    void kill(String coordinator) {
        Optional.ofNullable(hubs.remove(coordinator)).ifPresent(Hub::close);
        linksOf(coordinator).forEach(Connection::reset);
    }

    void restart(String coordinator) {
        restart(coordinator, List.of(lender1.id, lender2.id, partner.id));
    }

    void restart(String coordinator, List<SiteId> listed) {
        kill(coordinator);
        hubs.put(coordinator, new Hub(listed, register, clockOf(coordinator)));
    }

    /** Commits what a leader with that list does. */
    void admit(List<SiteId> listed) {
        commit(new SiteMembership(register).joining(listed));
    }

    /** Commits what an operator's command does. */
    void remove(TestSite site) {
        commit(new SiteMembership(register).removal(site.id, new AnalystId("ada"), Instant.EPOCH));
    }

    private void commit(Map<String, byte[]> entries) {
        entries.forEach((key, value) -> register.put(key, value).join());
    }

    void kill(TestSite site) throws IOException {
        if (running.remove(site)) {
            site.close();
        }
    }

    void restart(TestSite site) throws Exception {
        kill(site);
        Dialer dialer = new Dialer() {
            @Override
            public Link dial(Endpoint coordinator, LinkKind kind, Link.Listener listener) {
                Connection connection = new Connection(site.id, coordinator.name(), kind, listener);
                if (cutOff.contains(site.id.name()) || cutOff.contains(coordinator.name())) {
                    connection.cut();
                }
                connections.add(connection);
                return connection.sitesEnd();
            }

            @Override
            public void close() {}
        };
        site.start(dialer, List.of(new Endpoint(FIRST, "", 0), new Endpoint(SECOND, "", 0)), clockOf(site.id.name()));
        running.add(site);
    }

    /** The harshest kind: no connection from before or during the cut ever works again. */
    void cut(String node) {
        cutOff.add(node);
        linksOf(node).forEach(Connection::cut);
    }

    void heal(String node) {
        cutOff.remove(node);
    }

    void setPaused(String node, boolean paused) {
        clockOf(node).setPaused(paused);
    }

    void advance(double seconds) {
        settle();
        for (long tick = Math.round(seconds * 1000 / AwakeClock.TICK.toMillis()); tick > 0; tick--) {
            elapsed = elapsed.plus(AwakeClock.TICK);
            clocks.values().forEach(ManualScheduler::tick);
            settle();
        }
    }

    /** For days, whose ticks would take too long. One site's clock runs, and the other nodes sleep through it. */
    void idleFor(Duration span, TestSite site) {
        assertThat(site).extracting("gateway.clock").isInstanceOfSatisfying(AwakeClock.class, clock -> {
            for (long second = span.toSeconds(); second > 0; second--) {
                elapsed = elapsed.plusSeconds(1);
                clock.tick();
            }
        });
        advance(1);
    }

    /**
     * Runs a job on a thread of its own, until it has to wait. The thread is virtual, because such a one counts as runnable
     * from the moment that it is woken. A platform thread seems to wait until it gets a core, and the clock would outrun it.
     */
    <T> Future<T> begin(Callable<T> job) {
        FutureTask<T> task = new FutureTask<>(job);
        jobs.put(Thread.ofVirtual().start(task), task);
        awaitJobs();
        return task;
    }

    /** Moves messages, but not the clock, until the job ends. */
    <T> T finish(Future<T> job) throws Exception {
        until(job::isDone);
        try {
            return job.get();
        } catch (ExecutionException e) {
            throw (Exception) e.getCause();
        }
    }

    void until(BooleanSupplier condition) {
        for (settle(); !condition.getAsBoolean(); settle()) {
            assertThat(Thread.interrupted()).as("out of time").isFalse();
            LockSupport.parkNanos(100_000);
        }
    }

    Federation open(String job, DatasetName dataset) throws Exception {
        return finish(opening(FIRST, job, dataset));
    }

    Future<Federation> opening(String coordinator, String job, DatasetName dataset) {
        Hub hub = hub(coordinator);
        return begin(() -> hub.open(Questions.attempt(job), Questions.SUBMISSION, Set.of(dataset)));
    }

    Future<List<Answer>> asking(Federation federation, Work work) {
        return begin(() -> Questions.ask(federation, work));
    }

    /** Asks, and has something happen while the site's scan is under way. */
    List<Answer> askWhile(TestSite site, Callable<?> meanwhile, Federation federation, Work work) throws Exception {
        site.scansUntil = new CompletableFuture<>();
        Future<List<Answer>> answers = asking(federation, work);
        until(() -> site.scansUntil.getNumberOfDependents() > 0);
        meanwhile.call();
        site.scansUntil.complete(null);
        until(() -> answers.isDone() || isBusy(site));
        advance(2);
        return finish(answers);
    }

    List<Answer> ask(Federation federation, Work work) throws Exception {
        return finish(asking(federation, work));
    }

    @Override
    public void close() throws IOException {
        jobs.keySet().forEach(Thread::interrupt);
        hubs.values().forEach(Hub::close);
        for (TestSite site : running) {
            site.close();
        }
    }

    private boolean isBusy(TestSite site) {
        return sentBy.get(site.id).stream()
                .anyMatch(bytes -> Messages.parse(Wire.FromSite.getDefaultInstance(), bytes)
                        .getReply()
                        .hasBusy());
    }

    private void settle() {
        boolean moved = true;
        for (int hop = 0; moved && hop < HOPS_PER_TICK; hop++) {
            awaitJobs();
            moved = false;
            for (Connection connection : connections) {
                if (!clockOf(connection.coordinator).isPaused()
                        && !clockOf(connection.site.name()).isPaused()) {
                    spoil.accept(connection);
                    moved |= connection.move(
                            Optional.ofNullable(hub(connection.coordinator)), bytes -> arrive(connection.site, bytes));
                }
            }
            connections.removeIf(Connection::isOver);
            if (moved) {
                running.forEach(TestSite::flushLog);
            }
        }
    }

    private List<ByteString> arrive(SiteId site, ByteString bytes) {
        sentBy.computeIfAbsent(site, _ -> new ArrayList<>()).add(bytes);
        return tamper.apply(site, Messages.parse(Wire.FromSite.getDefaultInstance(), bytes)).stream()
                .map(Wire.FromSite::toByteString)
                .toList();
    }

    @SuppressWarnings("ThreadPriorityCheck") // Nothing depends on the yield.
    private void awaitJobs() {
        jobs.forEach((thread, task) -> {
            while (!task.isDone() && thread.getState() != Thread.State.WAITING) {
                Thread.yield();
            }
        });
        jobs.values().removeIf(Future::isDone);
    }

    private Stream<Connection> linksOf(String node) {
        return connections.stream()
                .filter(link ->
                        link.coordinator.equals(node) || link.site.name().equals(node));
    }

    ManualScheduler clockOf(String node) {
        return clocks.computeIfAbsent(node, _ -> new ManualScheduler(() -> elapsed));
    }
}
