package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.ledger.HistoryLoss;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What passes from one leader to the next through the register: each site's last announcement, so that no dataset's map
 * omits a site that is down, and for each site its anchor and how long it has been silent.
 *
 * <p>After a {@link HistoryLoss} the consortium is founded again: only what a site has announced since then says what it holds.
 */
final class LeaderHandoff {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandoff.class);
    static final String PREFIX = "federation/";
    private static final String ROLL = PREFIX + "roll";
    static final String ANNOUNCEMENT = PREFIX + "announcement/";

    /** This and the next hold the mark of the ledger's last loss, as it was when they were written. */
    private static final String FOUNDED = PREFIX + "founded";

    static final String ANNOUNCED_SINCE = PREFIX + "announced-since/";
    private static final Duration ROLL_PERIOD = Duration.ofSeconds(4);

    private final SiteRegister register;
    private final Collection<Member> members;
    private final Scheduler scheduler;
    private final AwakeClock clock;
    private final Map<SiteId, AnnouncedTerms> recorded = new HashMap<>();
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
    private long rollIsDue;
    private long tookOverAt;
    /** The last leader's, for as long as only wall clocks have told its age. */
    private Optional<Wire.Roll> undatedRoll = Optional.empty();

    private volatile Map<SiteId, Anchor> formerAnchors = Map.of();
    private volatile boolean founded;
    private boolean foundingRecorded;
    private byte[] lastLoss = new byte[0];

    LeaderHandoff(SiteRegister register, Collection<Member> members, Scheduler scheduler, AwakeClock clock) {
        this.clock = clock;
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
        lastLoss = entries.getOrDefault(HistoryLoss.KEY, new byte[0]);
        for (Member member : members) {
            Optional<Announcement> stored = Optional.ofNullable(entries.get(ANNOUNCEMENT + member.site()))
                    .map(bytes -> Announcement.decode(
                            member.site(),
                            Messages.parse(Wire.Announcement.getDefaultInstance(), ByteString.copyFrom(bytes))));
            boolean trusted =
                    lastLoss.length == 0 || Arrays.equals(lastLoss, entries.get(ANNOUNCED_SINCE + member.site()));
            Optional<Wire.Roll.Entry> entry =
                    Optional.ofNullable(roll.getSitesMap().get(member.site().name()));
            member.recall(
                    stored,
                    trusted,
                    entry.filter(Wire.Roll.Entry::hasAnchor).map(known -> Anchor.decode(known.getAnchor())));
            if (trusted) {
                stored.ifPresent(announcement -> recorded.put(member.site(), AnnouncedTerms.of(announcement)));
                entry.ifPresent(
                        known -> member.silence().inherit(Duration.ofMillis(known.getSilenceMillis()), ago, listened));
            }
        }
        tookOverAt = clock.nanos();
        undatedRoll = Optional.of(roll).filter(Wire.Roll::hasWrittenAt);
        formerAnchors = anchorsOfUnlistedSites(roll);
        foundingRecorded = Arrays.equals(lastLoss, entries.get(FOUNDED));
        // Older releases left no mark, but their roll lists the sites that they had.
        founded = foundingRecorded
                || (lastLoss.length == 0
                        && roll.getSitesCount() > 0
                        && roll.getSitesMap().keySet().stream()
                                .allMatch(site -> entries.containsKey(ANNOUNCEMENT + site)));
        writing = CompletableFuture.completedFuture(null);
        rollIsDue = scheduler.nanos();
    }

    /** Takes the age of the last leader's roll from a site that was still hearing that leader, since a wall clock may be wrong. */
    synchronized void dateTheRoll() {
        undatedRoll.flatMap(this::ageToldByASite).ifPresent(age -> {
            Duration atTakeOver = Duration.ofNanos(Math.max(0, age.toNanos() - (clock.nanos() - tookOverAt)));
            members.forEach(member -> member.silence().redate(atTakeOver));
            undatedRoll = Optional.empty();
        });
    }

    private Optional<Duration> ageToldByASite(Wire.Roll roll) {
        return members.stream()
                .filter(member -> roll.containsSites(member.site().name())
                        && roll.getSitesOrThrow(member.site().name()).getSilenceMillis()
                                < FailureDetector.LATE.toMillis())
                .flatMap(member -> member.timeSince(roll.getWrittenAt()).stream())
                .findFirst();
    }

    /** Of the dealers, and of the sites that are not listed now. Their logs may yet be audited, and they may be listed again. */
    Map<SiteId, Anchor> formerAnchors() {
        return formerAnchors;
    }

    /** A dealer is never listed. The lenders bring the head of its log, once it has found this anchor there. */
    synchronized void anchorDealer(SiteId dealer, Anchor head) {
        Map<SiteId, Anchor> anchors = new HashMap<>(formerAnchors);
        anchors.merge(dealer, head, (known, heard) -> heard.seq() > known.seq() ? heard : known);
        members.forEach(member -> anchors.remove(member.site()));
        formerAnchors = Map.copyOf(anchors);
    }

    /** Whether the register has an announcement of every site that the consortium had at some time. */
    boolean isFounded() {
        return founded;
    }

    /** Writes what has changed, unless the last writes are still under way. */
    synchronized void keepCurrent(long term, Predicate<Member> mayRecord) {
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
            puts.add(register.put(FOUNDED, lastLoss));
        }
        for (Member member : members) {
            member.toRecord().filter(_ -> mayRecord.test(member)).ifPresent(news -> {
                if (!AnnouncedTerms.of(news).equals(recorded.put(member.site(), AnnouncedTerms.of(news)))) {
                    puts.add(record(member, news, lastLoss));
                }
            });
        }
        if (scheduler.nanos() - rollIsDue >= 0) {
            rollIsDue = scheduler.nanos() + ROLL_PERIOD.toNanos();
            puts.add(register.put(ROLL, roll(term).toByteArray()));
        }
        writing = CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> record(Member member, Announcement news, byte[] loss) {
        return register.put(ANNOUNCEMENT + member.site(), news.encode().toByteArray())
                .thenCompose(_ -> loss.length == 0
                        ? CompletableFuture.<Void>completedFuture(null)
                        : register.put(ANNOUNCED_SINCE + member.site(), loss))
                .thenRun(() -> member.recorded(news));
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

    private Wire.Roll roll(long term) {
        Wire.Roll.Builder roll = Wire.Roll.newBuilder()
                .setEpochMillis(scheduler.now().toEpochMilli())
                .setWrittenAt(Wire.LeaderTime.newBuilder().setTerm(term).setNanos(clock.nanos()));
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
