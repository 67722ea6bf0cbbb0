package org.larkspur.coordinator.federation;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.id.SiteId;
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
        for (Member member : members) {
            byte[] stored = entries.get(PREFIX + member.site());
            member.offsetTermsBy(stored == null ? 0 : ByteBuffer.wrap(stored).getLong());
        }
    }

    /** @return whether the site has just come to be told a higher term, so that what it ignored must be sent again */
    boolean keepAboveFence(Member member, long term) {
        Raise raise = raises.get(member.site());
        if (raise == null) {
            long fence = member.foreignFence();
            if (fence > member.termHere(term) && fence < HIGHEST_FENCE) {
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
