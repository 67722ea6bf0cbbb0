package org.larkspur.site.gateway;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.larkspur.protocol.Wire;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.scan.ScanGauges;

/**
 * Answers one coordinator's beats. While the site has nothing new to say, one line of the boundary log covers a series
 * of identical heartbeats, and is on disk before the first of them leaves.
 */
final class Heartbeats {
    /** Half a minute's worth. */
    private static final int SERIES = 15;

    /** All that can be news to a coordinator, apart from lines that record only heartbeats. */
    private record Status(long activity, Wire.Heartbeat figures) {}

    private final String coordinator;
    private final SiteStatus site;
    private final Outbox outbox;
    private final BooleanSupplier linkIsStuck;
    private Optional<Wire.Beat> unanswered = Optional.empty();
    private Optional<Wire.Beat> last = Optional.empty();
    private boolean greeted;
    private long holdersStored;
    private Status reported = new Status(-1, Wire.Heartbeat.getDefaultInstance());

    /** @param linkIsStuck while it holds no heartbeat is sent, since the site cannot deliver its answers */
    Heartbeats(String coordinator, SiteStatus site, Outbox outbox, BooleanSupplier linkIsStuck) {
        this.linkIsStuck = linkIsStuck;
        this.coordinator = coordinator;
        this.site = site;
        this.outbox = outbox;
    }

    synchronized void storedHolders(long revision) {
        holdersStored = revision;
    }

    /** For when the next beat waits behind a long request. */
    synchronized void answerAgain(long fence) {
        last.ifPresent(beat -> answer(beat, fence));
    }

    synchronized void answer(Wire.Beat beat, long fence) {
        last = Optional.of(beat);
        site.lastLeader().hear(beat);
        if (site.waitsForADisk() || linkIsStuck.getAsBoolean()) {
            if (beat.getAsksForHolders() || unanswered.isEmpty()) {
                unanswered = Optional.of(beat);
            }
            return;
        }
        // The coordinator moves its anchor only once the beat that greeted the site, or brought one, has been echoed.
        unanswered.ifPresent(earlier -> send(earlier, fence));
        unanswered = Optional.empty();
        send(beat, fence);
    }

    private void send(Wire.Beat beat, long fence) {
        Status status = new Status(outbox.activity(), figures(fence, site.gauges()));
        // A greeting or an inquiry waits for its own echo.
        boolean quiet = beat.getNamesAll() && status.equals(reported);
        boolean isFirst = reported.activity() < 0;
        reported = status;
        if (!quiet || !outbox.repeatHeartbeat()) {
            LogHead head = site.logHead();
            Wire.Heartbeat.Builder heartbeat = status.figures().toBuilder()
                    .setEcho(beat.getSentAt())
                    .setLogHead(Wire.Anchor.newBuilder().setSeq(head.seq()).setHash(head.hash()));
            if (isFirst) {
                heartbeat.setLedger(site.ledger().progress().encode());
            }
            if (beat.getAsksForHolders()) {
                heartbeat.addAllHolders(site.holders().all());
            }
            if (!greeted) {
                greeted = true;
                site.lastLeader().read().ifPresent(heartbeat::setLastLeader);
            }
            int copies = quiet ? SERIES : 1;
            outbox.postHeartbeats(OutgoingMessage.heartbeats(coordinator, heartbeat.build(), copies), copies);
        }
    }

    private Wire.Heartbeat figures(long fence, ScanGauges gauges) {
        return Wire.Heartbeat.newBuilder()
                .setFence(fence)
                .setHoldersStored(holdersStored)
                .setScanBytesPerSecond(gauges.scanBytesPerSecond())
                .setFlopsPerSecond(gauges.flopsPerSecond())
                .setMemoryBytes(gauges.rowMemoryBudgetBytes())
                .setMemoryUsedBytes(coarseMemoryUse(gauges))
                .setConsumers(gauges.consumers())
                .build();
    }

    /** In whole percent of the budget, since the exact figure would tell how many rows a refused cohort has. */
    private static long coarseMemoryUse(ScanGauges gauges) {
        return gauges.rowMemoryBytes() - gauges.rowMemoryBytes() % Math.max(1, gauges.rowMemoryBudgetBytes() / 100);
    }
}
