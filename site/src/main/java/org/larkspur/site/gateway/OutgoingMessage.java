package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Matrices;
import org.larkspur.protocol.codec.MomentTables;
import org.larkspur.protocol.codec.PublicationState;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.OpenedScript;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;

/**
 * One message on its way out, cut into the parts that each get a line in the boundary log. The factories below are all
 * that a site can say. Cells get into one only from a {@link Cleared} or an {@link AdditiveShare}, and free text not at all.
 */
final class OutgoingMessage {
    /** A larger reply would delay the iterations behind it by more than half a millisecond. */
    private static final int BULK_BYTES = 64 << 10;

    private final LinkKind linkKind;
    private final List<Release> releases;

    private OutgoingMessage(LinkKind linkKind, List<Release> releases) {
        this.linkKind = linkKind;
        this.releases = releases;
    }

    static OutgoingMessage announcement(
            String to, CatalogAnnouncement announcement, PublicationState publication, LogHead head) {
        Wire.FromSite message = Wire.FromSite.newBuilder()
                .setAnnouncement(announcement.announced(head, publication).encode())
                .build();
        return control(Release.control(to, "announcement", message.toByteArray()));
    }

    /** One line for so many copies of a heartbeat, one after another. */
    static OutgoingMessage heartbeats(String to, Wire.Heartbeat heartbeat, int copies) {
        ByteString one =
                Wire.FromSite.newBuilder().setHeartbeat(heartbeat).build().toByteString();
        byte[] all = ByteString.copyFrom(Collections.nCopies(copies, one)).toByteArray();
        return control(Release.control(to, copies == 1 ? "heartbeat" : copies + " heartbeats", all));
    }

    /** @param unannounced that of the pinned version, unless the coordinator has it from this link */
    static OutgoingMessage opened(
            String to,
            Purpose purpose,
            OpenedScript script,
            Optional<CatalogAnnouncement> unannounced,
            long nextStep,
            Set<Lineage> held,
            Set<SiteId> leftOut,
            LogHead head) {
        Wire.Opened.Builder opened = Wire.Opened.newBuilder().setNextStep(nextStep);
        held.forEach(value -> opened.addHeld(Identifiers.encode(value)));
        leftOut.forEach(holder -> opened.addLeftOut(holder.name()));
        unannounced.ifPresent(announcement -> opened.setPinned(
                announcement.announced(head, PublicationState.UNSTATED).encode()));
        byte[] reply = bytesOf(
                stamped(purpose.stamp()).setVersion(purpose.version().name()).setOpened(opened));
        return control(
                Release.control(to, "opened", purpose, Optional.empty(), reply).opening(script));
    }

    static OutgoingMessage refusal(String to, Purpose purpose, Refusal refusal) {
        return control(to, refusal.name(), purpose, stamped(purpose.stamp()).setRefused(refusal.name()));
    }

    /** For a request that does not even name an analyst and a version. */
    static OutgoingMessage unreadable(String to, Stamp stamp) {
        String refusal = Refusal.MALFORMED.name();
        return control(Release.control(to, refusal, bytesOf(stamped(stamp).setRefused(refusal))));
    }

    static OutgoingMessage busy(String to, Purpose purpose) {
        return busy(to, purpose, false);
    }

    static OutgoingMessage busy(String to, Purpose purpose, boolean sendAgain) {
        return control(
                to,
                "busy",
                purpose,
                stamped(purpose.stamp())
                        .setBusy(Wire.Nothing.getDefaultInstance())
                        .setSendAgain(sendAgain));
    }

    /**
     * Each verdict is a part that parses by itself, and the parts one after another parse as the whole reply. Tables
     * and their confirmations all take the bulk link, so that no confirmation overtakes its table.
     */
    static OutgoingMessage answers(
            String to, Purpose purpose, DecodedWork work, List<Verdict> verdicts, SentTables sent, boolean inFull) {
        List<Release> releases = new ArrayList<>(verdicts.size());
        long bytes = 0;
        for (int i = 0; i < verdicts.size(); i++) {
            Part part = new Part(to, purpose, work.lineages().get(i), i == 0);
            Fragment fragment = work.work().fragments().get(i);
            Release release = switch (verdicts.get(i)) {
                case Cleared cleared
                when cleared.countsOutcome() ->
                    part.aggregate(cleared, sent, inFull).countingOutcome();
                case Cleared cleared
                when work.work().hasCheckOf(fragment) ->
                    part.aggregate(cleared, sent, inFull).confirmingRanges();
                case Cleared cleared -> part.aggregate(cleared, sent, inFull);
                case Verdict.Refused(Refusal refusal) ->
                    part.control(refusal.name(), Wire.Answer.newBuilder().setRefused(refusal.name()));
                case Verdict.Forgotten _ ->
                    part.control("forgotten", Wire.Answer.newBuilder().setForgotten(Wire.Nothing.getDefaultInstance()));
            };
            releases.add(release);
            bytes += release.payload().length;
        }
        if (releases.isEmpty()) {
            Wire.Reply.Builder reply =
                    stamped(purpose.stamp()).setVersion(purpose.version().name());
            return control(to, "done", purpose, reply.setAnswers(Wire.Answers.getDefaultInstance()));
        }
        boolean bulky = bytes > BULK_BYTES || verdicts.stream().anyMatch(OutgoingMessage::isBulky);
        return new OutgoingMessage(bulky ? LinkKind.BULK : LinkKind.MAIN, releases);
    }

    /** For a masked product, whose reply has the step's stamp, and whose line names the job that asked. */
    static OutgoingMessage refusal(String to, Stamp stamp, Purpose purpose, Refusal refusal) {
        return control(to, refusal.name(), purpose, stamped(stamp).setRefused(refusal.name()));
    }

    static OutgoingMessage peerLost(
            String to, Stamp stamp, Purpose purpose, Optional<Duration> silence, Duration apart) {
        Wire.PeerLost.Builder lost =
                Wire.PeerLost.newBuilder().setHeard(silence.isPresent()).setApartSeconds(apart.toSeconds());
        silence.map(Duration::toSeconds).ifPresent(lost::setSilentSeconds);
        return control(to, Refusal.PEER_LOST.name(), purpose, stamped(stamp).setPeerLost(lost));
    }

    static OutgoingMessage share(String to, Stamp stamp, Purpose purpose, Lineage side, AdditiveShare share) {
        Wire.Reply.Builder reply =
                stamped(stamp).setVersion(purpose.version().name()).setShare(share.message());
        boolean order = share.message().hasOrder();
        return new OutgoingMessage(
                LinkKind.BULK,
                List.of(new Release(
                        order ? Release.Kind.CONTROL : Release.Kind.AGGREGATE,
                        to,
                        order ? "order" : "share",
                        Optional.of(purpose),
                        Optional.of(side),
                        share.cells(),
                        share.minRows(),
                        bytesOf(reply))));
    }

    /** The same answers, and a confirmation of each masked product that the step uses again. */
    OutgoingMessage confirming(String to, Purpose purpose, List<Wire.Reuse> reuses) {
        if (reuses.isEmpty()) {
            return this;
        }
        List<Release> all = new ArrayList<>(releases);
        for (Wire.Reuse reuse : reuses) {
            all.add(Release.control(
                    to,
                    "confirmation",
                    purpose,
                    Optional.of(Identifiers.decode(reuse.getSide())),
                    bytesOf(Wire.Reply.newBuilder().addReused(reuse.getSide()))));
        }
        return new OutgoingMessage(linkKind, all);
    }

    static boolean isBulky(Verdict verdict) {
        return switch (verdict.answer()) {
            case MomentTable _ -> true;
            case Cells cells -> cells.values().values().length > BULK_BYTES / Double.BYTES;
            case Refusal _, Answer.Forgotten _, Answer.StandIn _ -> false;
        };
    }

    /** About what their answers would take. */
    static long sizeOf(List<Verdict> verdicts) {
        return Double.BYTES
                * verdicts.stream()
                        .mapToLong(verdict -> switch (verdict.answer()) {
                            case MomentTable table -> table.cells().values().length;
                            case Cells cells -> cells.values().values().length;
                            case Refusal _, Answer.Forgotten _, Answer.StandIn _ -> 0;
                        })
                        .sum();
    }

    LinkKind linkKind() {
        return linkKind;
    }

    List<Release> releases() {
        return releases;
    }

    /** @param first carries the reply's stamp and version */
    private record Part(String to, Purpose purpose, Lineage fragment, boolean first) {
        Release aggregate(Cleared cleared, SentTables sent, boolean inFull) {
            Wire.Answer.Builder answer = Wire.Answer.newBuilder();
            switch (cleared.partial()) {
                case Cells(Matrix values, Optional<Matrix> cancelled) -> {
                    answer.setCells(Matrices.aggregate(values));
                    cancelled.map(Matrices::aggregate).ifPresent(answer::setCancelled);
                    return aggregate(cleared, answer, answer.getCells(), answer.getCancelled());
                }
                case MomentTable table -> {
                    Optional<ByteString> digest = sent.digestOf(table);
                    if (digest.isPresent() && !inFull) {
                        return control("confirmation", answer.setConfirmed(digest.get()));
                    }
                    Wire.MomentTable wire = MomentTables.encode(table);
                    answer.setMoments(wire.toByteString());
                    sent.add(table, MomentTables.digest(answer.getMoments()));
                    return aggregate(
                            cleared,
                            answer,
                            wire.getLeftPivot(),
                            wire.getRightPivot(),
                            wire.getCells(),
                            wire.getSizes());
                }
            }
        }

        Release control(String what, Wire.Answer.Builder answer) {
            return Release.control(to, what, purpose, Optional.of(fragment), payload(answer));
        }

        private Release aggregate(Cleared cleared, Wire.Answer.Builder answer, Wire.Matrix... contents) {
            long cells = 0;
            for (Wire.Matrix matrix : contents) {
                cells += matrix.getValues().size() / Double.BYTES;
            }
            Release release = Release.aggregate(to, purpose, fragment, cells, cleared.minRows(), payload(answer));
            return cleared.withholds() ? release.withholding() : release;
        }

        private byte[] payload(Wire.Answer.Builder answer) {
            Wire.Reply.Builder reply = first
                    ? stamped(purpose.stamp()).setVersion(purpose.version().name())
                    : Wire.Reply.newBuilder();
            return bytesOf(reply.setAnswers(Wire.Answers.newBuilder().addEach(answer)));
        }
    }

    private static OutgoingMessage control(String to, String what, Purpose purpose, Wire.Reply.Builder reply) {
        return control(Release.control(to, what, purpose, Optional.empty(), bytesOf(reply)));
    }

    private static OutgoingMessage control(Release release) {
        return new OutgoingMessage(LinkKind.MAIN, List.of(release));
    }

    private static Wire.Reply.Builder stamped(Stamp stamp) {
        return Wire.Reply.newBuilder().setStamp(Identifiers.encode(stamp));
    }

    private static byte[] bytesOf(Wire.Reply.Builder reply) {
        return Wire.FromSite.newBuilder().setReply(reply).build().toByteArray();
    }
}
