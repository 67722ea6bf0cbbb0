package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What passes from one leader to the next through the register: each site's last announcement, so that no dataset's map
 * omits a site that is down, and for each site its anchor and how long it has been silent.
 */
final class LeaderHandoff {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandoff.class);
    static final String PREFIX = "federation/";
    private static final String ROLL = PREFIX + "roll";
    static final String ANNOUNCEMENT = PREFIX + "announcement/";
    private static final String FOUNDED = PREFIX + "founded";
    private static final Duration ROLL_PERIOD = Duration.ofSeconds(4);

    private final SiteRegister register;
    private final Collection<Member> members;
    private final Scheduler scheduler;
    private final Map<SiteId, DataVersion> recorded = new HashMap<>();
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
    private long rollIsDue;
    private volatile Map<SiteId, Anchor> formerAnchors = Map.of();
    private volatile boolean founded;
    private boolean foundingRecorded;

    LeaderHandoff(SiteRegister register, Collection<Member> members, Scheduler scheduler) {
        this.register = register;
        this.members = members;
        this.scheduler = scheduler;
    }

    /** @param listened see {@link FailureDetector#inherit} */
    synchronized void takeOver(Duration listened) {
        Map<String, byte[]> entries = register.withPrefix(PREFIX);
        Wire.Roll roll = Messages.parse(
                Wire.Roll.getDefaultInstance(), ByteString.copyFrom(entries.getOrDefault(ROLL, new byte[0])));
        // The last leader's clock may have been ahead of this one.
        Duration ago = Duration.ofMillis(
                Math.max(register.leastAge(ROLL).toMillis(), scheduler.now().toEpochMilli() - roll.getEpochMillis()));
        recorded.clear();
        for (Member member : members) {
            byte[] bytes = entries.get(ANNOUNCEMENT + member.site());
            if (bytes != null) {
                Announcement announcement = Announcement.decode(
                        member.site(),
                        Messages.parse(Wire.Announcement.getDefaultInstance(), ByteString.copyFrom(bytes)));
                member.recall(announcement);
                member.recorded(announcement.version());
                recorded.put(member.site(), announcement.version());
            }
            Wire.Roll.Entry entry = roll.getSitesMap().get(member.site().name());
            if (entry != null) {
                member.silence().inherit(Duration.ofMillis(entry.getSilenceMillis()), ago, listened);
                if (entry.hasAnchor()) {
                    member.recall(Anchor.decode(entry.getAnchor()));
                }
            }
        }
        formerAnchors = anchorsOfUnlistedSites(roll);
        foundingRecorded = entries.containsKey(FOUNDED);
        // Older releases left no mark, but their roll lists the sites that they had.
        founded = foundingRecorded
                || (roll.getSitesCount() > 0
                        && roll.getSitesMap().keySet().stream()
                                .allMatch(site -> entries.containsKey(ANNOUNCEMENT + site)));
        writing = CompletableFuture.completedFuture(null);
        rollIsDue = scheduler.nanos();
    }

    /** Of the sites that are not listed now. Their logs may yet be audited, and they may be listed again. */
    Map<SiteId, Anchor> formerAnchors() {
        return formerAnchors;
    }

    /** Whether the register has an announcement of every site that the consortium had at some time. */
    boolean isFounded() {
        return founded;
    }

    /** Writes what has changed, unless the last writes are still under way. No job ever waits for this. */
    synchronized void keepCurrent() {
        if (!writing.isDone()) {
            return;
        }
        if (writing.isCompletedExceptionally()) {
            LOG.debug("The sites' register was not written, and will be again");
            recorded.clear();
            foundingRecorded = false;
        }
        List<CompletableFuture<Void>> puts = new ArrayList<>();
        // All that is in `recorded` is durable by now. The mark goes before the roll, which may list a new site.
        founded |= recorded.size() == members.size();
        if (founded && !foundingRecorded) {
            foundingRecorded = true;
            puts.add(register.put(FOUNDED, new byte[0]));
        }
        for (Member member : members) {
            member.announcement().ifPresent(news -> {
                if (!news.version().equals(recorded.put(member.site(), news.version()))) {
                    puts.add(register.put(
                                    ANNOUNCEMENT + member.site(), news.encode().toByteArray())
                            .thenRun(() -> member.recorded(news.version())));
                }
            });
        }
        if (scheduler.nanos() - rollIsDue >= 0) {
            rollIsDue = scheduler.nanos() + ROLL_PERIOD.toNanos();
            puts.add(register.put(ROLL, roll().toByteArray()));
        }
        writing = CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new));
    }

    private Map<SiteId, Anchor> anchorsOfUnlistedSites(Wire.Roll roll) {
        Map<SiteId, Anchor> anchors = new HashMap<>();
        roll.getSitesMap().forEach((site, entry) -> {
            if (entry.hasAnchor()) {
                anchors.put(new SiteId(site), Anchor.decode(entry.getAnchor()));
            }
        });
        members.forEach(member -> anchors.remove(member.site()));
        return Map.copyOf(anchors);
    }

    private Wire.Roll roll() {
        Wire.Roll.Builder roll =
                Wire.Roll.newBuilder().setEpochMillis(scheduler.now().toEpochMilli());
        for (Member member : members) {
            Wire.Roll.Entry.Builder entry = Wire.Roll.Entry.newBuilder()
                    .setSilenceMillis(member.silence().length().toMillis());
            member.anchor().ifPresent(anchor -> entry.setAnchor(anchor.encode()));
            roll.putSites(member.site().name(), entry.build());
        }
        formerAnchors.forEach((site, anchor) -> roll.putSites(
                site.name(),
                Wire.Roll.Entry.newBuilder().setAnchor(anchor.encode()).build()));
        return roll.build();
    }
}
