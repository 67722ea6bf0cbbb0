package org.larkspur.cli.shaper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A running network. Its methods may be called from any thread. */
final class Shaper implements AutoCloseable {
    /** A node that is cut off keeps dialling, and its abandoned calls must not pile up. */
    private static final int MAX_UNANSWERED = 64;

    private static final double LOCAL_MBIT = 100_000;

    /** For listening and waiting. Interrupting a virtual thread closes the socket that it waits on. */
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    /** For moving bytes, at half the processor time that virtual threads take ({@code journal/0300}). */
    private final ExecutorService pumps = Executors.newCachedThreadPool();

    private final SortedMap<String, AccessLine> out = new TreeMap<>();
    private final SortedMap<String, AccessLine> in = new TreeMap<>();
    private final long roundTripNanos;
    private Set<String> cut = Set.of();

    Shaper(Network network) throws IOException {
        roundTripNanos = (long) (network.rttMs() * 1e6);
        for (Network.Route route : network.routes()) {
            for (String node : List.of(route.from(), route.to())) {
                out.putIfAbsent(node, new AccessLine(network.mbit()));
                in.putIfAbsent(node, new AccessLine(network.mbit()));
            }
        }
        for (Network.Route route : network.routes()) {
            ServerSocket listener = new ServerSocket();
            listener.bind(loopback(route.port()));
            threads.execute(() -> accept(listener, route));
        }
    }

    /** Exactly these nodes are cut off once this returns. */
    synchronized void cutOnly(Set<String> nodes) {
        cut = Set.copyOf(nodes);
        notifyAll();
    }

    SortedMap<String, LinkTraffic> traffic() {
        SortedMap<String, LinkTraffic> traffic = new TreeMap<>();
        out.forEach((node, line) ->
                traffic.put(node, new LinkTraffic(line.bytes(), in.get(node).bytes())));
        return traffic;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        pumps.shutdownNow();
    }

    static InetSocketAddress loopback(int port) {
        return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
    }

    private void accept(ServerSocket listener, Network.Route route) {
        Deque<Socket> unanswered = new ConcurrentLinkedDeque<>();
        while (!threads.isShutdown()) {
            try {
                Socket caller = listener.accept();
                unanswered.add(caller);
                threads.execute(() -> answer(caller, route, unanswered));
                Socket oldest = unanswered.size() > MAX_UNANSWERED ? unanswered.poll() : null;
                if (oldest != null) {
                    oldest.close();
                }
            } catch (IOException e) {
                System.err.println("cannot take a call from " + route.from() + ": " + e.getMessage());
            }
        }
    }

    /** The kernel has finished the handshake already, so its round trip is charged before the first byte instead. */
    private void answer(Socket caller, Network.Route route, Deque<Socket> unanswered) {
        try (caller;
                Socket callee = new Socket()) {
            Thread.sleep(Duration.ofNanos(route.wide() ? roundTripNanos : 0));
            awaitOpen(route);
            if (unanswered.remove(caller)) {
                caller.setTcpNoDelay(true);
                callee.setTcpNoDelay(true);
                callee.connect(loopback(route.targetPort()));
                relay(caller, callee, route);
            }
        } catch (IOException | InterruptedException refusedOrClosed) {
            // The caller is hung up on.
        }
    }

    /** Returns once each direction has delivered its end, or has lost its sink. */
    private void relay(Socket caller, Socket callee, Network.Route route) throws InterruptedException {
        Pipe outward = pipe(route, route.from(), route.to());
        Pipe homeward = pipe(route, route.to(), route.from());
        List<Future<Void>> readers =
                List.of(pumps.submit(() -> outward.read(caller)), pumps.submit(() -> homeward.read(callee)));
        pumps.invokeAll(List.<Callable<Void>>of(() -> outward.deliver(callee), () -> homeward.deliver(caller)));
        readers.forEach(reader -> reader.cancel(true));
    }

    private Pipe pipe(Network.Route route, String from, String to) {
        return route.wide()
                ? new Pipe(out.get(from), in.get(to), roundTripNanos / 2, () -> awaitOpen(route))
                : new Pipe(new AccessLine(LOCAL_MBIT), new AccessLine(LOCAL_MBIT), 0, () -> awaitOpen(route));
    }

    private synchronized void awaitOpen(Network.Route route) throws InterruptedException {
        while (cut.contains(route.from()) || cut.contains(route.to())) {
            wait();
        }
    }
}
