package org.larkspur.coordinator.federation;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.ledger.SiteReport;
import org.larkspur.protocol.codec.LedgerProgress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a leader past a fence that a forgotten leader left, such as one whose ledger is lost and whose clock was ahead.
 * The register keeps, for each site, a number that is added to every term that the site is told. So later terms stay
 * greater, a deposed leader cannot raise it, and a site that lies about its fence disturbs only its own work.
 */
final class TermOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(TermOffsets.class);
    private static final String PREFIX = "term-offset/";

    /** Beyond any clock, and far enough from overflow. */
    private static final long HIGHEST_FENCE = Long.MAX_VALUE / 2;

    private record Raise(long offset, CompletableFuture<Void> durable) {}

    private final SiteRegister register;
    private final Map<SiteId, Raise> raises = new HashMap<>();

    TermOffsets(SiteRegister register) {
        this.register = register;
    }

    void takeOver(Iterable<Member> members) {
        Map<String, byte[]> entries = register.withPrefix(PREFIX);
        raises.clear();
        members.forEach(member -> member.offsetTermsBy(offsetIn(entries, member.site())));
    }

    /** What the site is to remember. A ledger that this one has replaced will find it later than its own, whatever the clocks said. */
    LedgerProgress progressFor(Member member) {
        LedgerProgress own = register.progressFor(member.site());
        return new LedgerProgress(member.termHere(own.term()), own.writes());
    }

    /** What the sites remember, in this ledger's terms. */
    Map<SiteId, Optional<SiteReport>> reportsOf(Collection<Member> members) {
        Map<String, byte[]> entries = register.withPrefix(PREFIX);
        return members.stream()
                .collect(Collectors.toMap(
                        Member::site,
                        member -> member.report()
                                .map(said -> new SiteReport(
                                        said.fence(),
                                        new LedgerProgress(
                                                said.progress().term() - offsetIn(entries, member.site()),
                                                said.progress().writes())))));
    }

    private static long offsetIn(Map<String, byte[]> entries, SiteId site) {
        byte[] stored = entries.get(PREFIX + site);
        return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    }

    /** @return whether the site has just come to be told a higher term, so that what it ignored must be sent again */
    boolean keepAboveFence(Member member, long term) {
        Raise raise = raises.get(member.site());
        if (raise == null) {
            long fence = member.foreignFence();
            // A site that has yet to be compared with the ledger may have followed a later one.
            if (fence > member.termHere(term) && fence < HIGHEST_FENCE && !register.awaitsWordOf(member.site())) {
                long offset = fence + 1 - term;
                byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(offset).array();
                raises.put(member.site(), new Raise(offset, register.put(PREFIX + member.site(), value)));
            }
            return false;
        }
        if (!raise.durable.isDone()) {
            return false;
        }
        raises.remove(member.site());
        if (raise.durable.isCompletedExceptionally()) {
            return false;
        }
        member.offsetTermsBy(raise.offset);
        LOG.warn(
                "{} followed a leader of whom the ledger knows nothing, and is now told term {}",
                member.site(),
                member.termHere(term));
        return true;
    }
}
