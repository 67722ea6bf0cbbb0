package org.larkspur.cli.simulation;

import static org.larkspur.cli.simulation.Timeline.seconds;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.LinkKind;

/** The links. It collects what was written only when all is still, and in a fixed order, so no thread can race. */
final class Network {
    private static final double ASTRAY = 0.05;

    private record Connection(Socket site, Socket coordinator, LinkKind kind) {
        boolean touches(String node) {
            return site.node().equals(node) || coordinator.node().equals(node);
        }
    }

    private final Timeline timeline;
    private final SplittableRandom random;
    private final BiFunction<String, Wire.Reply, Wire.Reply> tamper;
    private final List<Connection> connections = new ArrayList<>();
    private final Map<String, Long> cutUntil = new HashMap<>();

    /** @param tamper what arrives in place of a site's answers */
    Network(Timeline timeline, SplittableRandom random, BiFunction<String, Wire.Reply, Wire.Reply> tamper) {
        this.timeline = timeline;
        this.random = random;
        this.tamper = tamper;
    }

    void connect(Socket site, SimulatedCoordinator callee, LinkKind kind) {
        if (isCut(site.node()) || isCut(callee.life().node)) {
            return;
        }
        Socket coordinator = new Socket(callee.life(), _ -> {});
        connections.add(new Connection(site, coordinator, kind));
        callee.life().after(delay(), () -> {
            if (!coordinator.isClosed()) {
                coordinator.listen(callee.accept(new SiteId(site.node()), kind, coordinator));
            }
        });
    }

    /** The harshest kind: no link from before or during the cut ever works again, and neither end is told. */
    void cut(String node, long nanos) {
        cutUntil.merge(node, timeline.now() + nanos, Math::max);
        connections.removeIf(connection -> connection.touches(node));
    }

    void resetOne() {
        if (!connections.isEmpty()) {
            hangUp(connections.remove(random.nextInt(connections.size())));
        }
    }

    void collect() {
        for (Iterator<Connection> each = connections.iterator(); each.hasNext(); ) {
            Connection connection = each.next();
            if (connection.site().isClosed() || connection.coordinator().isClosed()) {
                each.remove();
                hangUp(connection);
                continue;
            }
            while (!connection.coordinator().written.isEmpty()) {
                toSite(connection, connection.coordinator().written.remove());
            }
            while (!connection.site().written.isEmpty()) {
                fromSite(connection, connection.site().written.remove());
            }
        }
    }

    private void toSite(Connection connection, ByteString bytes) {
        Wire.ToSite message = Messages.parse(Wire.ToSite.getDefaultInstance(), bytes);
        String detail = message.hasStep() ? describe(message.getStep().getStamp()) : "";
        note(connection, "gets " + message.getKindCase() + detail);
        connection.site().receiveInOrder(delay(), bytes);
    }

    private void fromSite(Connection connection, ByteString bytes) {
        Wire.FromSite message = Messages.parse(Wire.FromSite.getDefaultInstance(), bytes);
        Socket to = connection.coordinator();
        if (!message.getReply().hasAnswers()) {
            note(connection, "sends " + message.getKindCase());
            to.receiveInOrder(delay(), message.hasHeartbeat() ? withoutRates(message) : bytes);
            return;
        }
        Wire.Reply reply = tamper.apply(connection.site().node(), message.getReply());
        ByteString answers = message.toBuilder().setReply(reply).build().toByteString();
        note(connection, "answers" + describe(reply.getStamp()) + " " + kinds(reply));
        if (random.nextDouble() < ASTRAY) {
            to.receiveOutOfOrder(seconds(random.nextDouble(0.2, 1)), answers);
        } else {
            to.receiveInOrder(delay(), answers);
        }
        if (random.nextDouble() < ASTRAY) {
            to.receiveOutOfOrder(seconds(random.nextDouble(0.2, 1)), answers);
        }
    }

    /** A site times its scan on the real clock, and the planner would choose by that. */
    private static ByteString withoutRates(Wire.FromSite message) {
        Wire.FromSite.Builder unmeasured = message.toBuilder();
        unmeasured.getHeartbeatBuilder().clearScanBytesPerSecond().clearFlopsPerSecond();
        return unmeasured.build().toByteString();
    }

    private void hangUp(Connection connection) {
        note(connection, "is disconnected");
        connection.site().hearOfClose(delay());
        connection.coordinator().hearOfClose(delay());
    }

    private boolean isCut(String node) {
        return timeline.now() < cutUntil.getOrDefault(node, 0L);
    }

    private long delay() {
        return seconds(random.nextDouble(0.01, 0.15));
    }

    private void note(Connection link, String what) {
        timeline.note(link.site().node() + " (" + link.coordinator().node() + ", " + link.kind() + ") " + what);
    }

    private static String describe(Wire.Stamp stamp) {
        return " " + Identifiers.decode(stamp);
    }

    private static List<Wire.Answer.KindCase> kinds(Wire.Reply reply) {
        return reply.getAnswers().getEachList().stream()
                .map(Wire.Answer::getKindCase)
                .toList();
    }
}
