package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Matrices;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.OlderAnnouncements;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;

/** Reads one link from one site. A message that is malformed throws, and so closes the link. */
final class Inbound implements Link.Listener {
    private final Hub hub;
    private final Member member;
    private final MomentCopies copies;
    private final LinkKind kind;
    private final Link link;
    private final Arrivals arrivals;
    /** Nothing pays for these. If one is wanted after the heap has taken it back, the link closes and both ends start afresh. */
    private final OlderAnnouncements<SoftReference<Announcement>> older = new OlderAnnouncements<>();

    private Optional<Announcement> lastAnnounced = Optional.empty();

    Inbound(Hub hub, Member member, MomentCopies copies, LinkKind kind, Link link, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.hub = hub;
        this.member = member;
        this.copies = copies;
        this.kind = kind;
        this.link = link;
    }

    @Override
    public void bytesArrived() {
        arrivals.countBytes();
    }

    @Override
    public void received(ByteString bytes) {
        arrivals.countMessage();
        member.received(bytes.size());
        Wire.FromSite message = Messages.parse(Wire.FromSite.getDefaultInstance(), bytes);
        switch (message.getKindCase()) {
            case ANNOUNCEMENT -> {
                lastAnnounced = Optional.of(decode(message.getAnnouncement()));
                if (member.announced(link, lastAnnounced.get())) {
                    hub.reconnected(member.site());
                }
                // That takes the hub's lock on a thread of many links. For a site that has only dialled again, the next
                // tick will do.
                if (!member.isRecordedAs(lastAnnounced.get())) {
                    hub.recordAnnouncements();
                }
            }
            case HEARTBEAT -> member.heard(message.getHeartbeat(), hub.term());
            case REPLY -> {
                Wire.Reply reply = message.getReply();
                if (kind == LinkKind.MAIN && reply.hasAnswers()) {
                    member.silence().answered();
                }
                hub.deliver(new SiteReply(
                        member.site(), Identifiers.decode(reply.getStamp()), outcomeOf(reply), bytes.size()));
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("a message of no kind");
        }
    }

    @Override
    public void closed() {
        member.disconnect(kind, link);
    }

    /** A site refuses to publish more than can be kept, but an older release did not, and a site is not trusted to. */
    private Announcement decode(Wire.Announcement announcement) {
        return Announcement.decode(member.site(), announcement).bounded();
    }

    private SiteReply.Outcome outcomeOf(Wire.Reply reply) {
        return switch (reply.getOutcomeCase()) {
            case OPENED -> opened(reply);
            case ANSWERS -> answered(reply);
            case REFUSED -> new SiteReply.Refused(Refusal.valueOf(reply.getRefused()));
            case SHARE -> new SiteReply.Shared(new DataVersion(reply.getVersion()), reply.getShare());
            case PEER_LOST ->
                new SiteReply.PeerLost(
                        Optional.of(reply.getPeerLost())
                                .filter(Wire.PeerLost::getHeard)
                                .map(lost -> seconds(lost.getSilentSeconds())),
                        seconds(reply.getPeerLost().getApartSeconds()));
            case BUSY -> new SiteReply.Busy(reply.getSendAgain());

            case OUTCOME_NOT_SET -> throw new IllegalArgumentException("a reply that says nothing");
        };
    }

    private static Duration seconds(long reported) {
        return Duration.ofSeconds(Math.clamp(reported, 0, Integer.MAX_VALUE));
    }

    private SiteReply.Opened opened(Wire.Reply reply) {
        DataVersion version = new DataVersion(reply.getVersion());
        Optional<Announcement> pinned;
        if (reply.getOpened().hasPinned()) {
            pinned = Optional.of(decode(reply.getOpened().getPinned()));
            older.add(version, new SoftReference<>(pinned.get()));
        } else {
            pinned = lastAnnounced
                    .filter(last -> last.version().equals(version))
                    .or(() -> older.find(version).map(SoftReference::get));
        }
        return pinned.filter(known -> known.version().equals(version))
                .map(known -> new SiteReply.Opened(
                        known,
                        reply.getOpened().getNextStep(),
                        reply.getOpened().getHeldList().stream()
                                .map(Identifiers::decode)
                                .collect(Collectors.toSet()),
                        reply.getOpened().getLeftOutList().stream()
                                .map(SiteId::new)
                                .toList()))
                .orElseThrow(() -> new IllegalArgumentException("a pin of a version that was not announced"));
    }

    /**
     * Tables are kept even from a reply that comes too late for its own job, because confirmations for other jobs may
     * be on their way. Those travel behind the table on the same link, so a copy that is missing now is lost.
     */
    private SiteReply.Outcome answered(Wire.Reply reply) {
        List<Answer> answers = new ArrayList<>(reply.getAnswers().getEachCount());
        for (Wire.Answer answer : reply.getAnswers().getEachList()) {
            switch (answer.getKindCase()) {
                case CELLS ->
                    answers.add(new Cells(
                            Matrices.decode(answer.getCells()),
                            answer.hasCancelled()
                                    ? Optional.of(Matrices.decode(answer.getCancelled()))
                                    : Optional.empty()));
                case MOMENTS -> answers.add(copies.keep(member.site(), answer.getMoments()));
                case CONFIRMED -> answers.add(copies.confirmed(member.site(), answer.getConfirmed()));
                case REFUSED -> answers.add(Refusal.valueOf(answer.getRefused()));
                case FORGOTTEN -> answers.add(new Answer.Forgotten());
                case KIND_NOT_SET -> throw new IllegalArgumentException("an answer of no kind");
            }
        }
        return new SiteReply.Answered(new DataVersion(reply.getVersion()), answers, reply.getReusedList());
    }
}
