package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;

/** What one site said to one try. The site is the one in the link's certificate: no message names it. */
record SiteReply(SiteId site, Stamp stamp, Outcome outcome, int bytes) {
    sealed interface Outcome {}

    /**
     * @param nextStep one more than the last step of the attempt that the site remembers
     * @param leftOut the holders on the site's lists that are not in the attempt
     */
    record Opened(Announcement pinned, long nextStep, Set<Lineage> held, List<SiteId> leftOut) implements Outcome {}

    /** @param reused the sides of the masked products that the site confirmed */
    record Answered(DataVersion version, List<Answer> answers, List<Wire.Hash> reused) implements Outcome {}

    /** A site's share of a masked product. */
    record Shared(DataVersion version, Wire.Share share) implements Outcome {}

    /**
     * @param silence for how long the site had not heard its peer by then, if it heard it at all in this try
     * @param apart for how long the site has failed to reach it, under any leader
     */
    record PeerLost(Optional<Duration> silence, Duration apart) implements Outcome {}

    /** The whole request, and not one fragment of it. */
    record Refused(Refusal refusal) implements Outcome {}

    /** @param sendAgain the answer to a request that only kept its place, once its turn has come */
    record Busy(boolean sendAgain) implements Outcome {}

    /**
     * The site confirmed a table of moments of which the coordinator no longer has a copy.
     *
     * @param blameless it may have sent the table whole, but the sum that jobs share holds other bits
     */
    record CopyLost(boolean blameless) implements Outcome {}
}
