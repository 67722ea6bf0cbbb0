package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.WorkDecoder;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Lane;
import org.larkspur.protocol.link.Link;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.masked.Assignment;
import org.larkspur.site.masked.MaskedJoins;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The conversation with one coordinator, from one dialling until either link ends. */
final class Session {
    private static final Logger LOG = LoggerFactory.getLogger(Session.class);
    /** Short, because a call made during an outage may never be answered even after it. */
    private static final Duration RINGING = Duration.ofSeconds(4);
    /** Four beats. A link that is cut does not close. */
    private static final Duration SILENCE = Duration.ofSeconds(8);

    private final String coordinator;
    private final Attempts attempts;
    private final Condition site;
    private final AwakeClock clock;
    private final Outbox outbox;
    private final MaskedSteps masked;
    private final List<Ear> ears = new ArrayList<>();
    private final WorkDecoder decoder = new WorkDecoder();
    private final SentTables sentTables = new SentTables();
    private Optional<Prospectus> announced = Optional.empty();

    Session(String coordinator, Attempts attempts, Condition site, MaskedJoins joins, Outbox outbox, AwakeClock clock) {
        this.masked = new MaskedSteps(coordinator, joins, site, outbox);
        this.coordinator = coordinator;
        this.attempts = attempts;
        this.site = site;
        this.outbox = outbox;
        this.clock = clock;
    }

    Link.Listener listen(Lane lane) {
        Ear ear = new Ear(lane);
        ears.add(ear);
        return ear;
    }

    boolean isOver() {
        return outbox.isClosed() || ears.stream().anyMatch(Ear::hasWaitedTooLong);
    }

    void close() {
        outbox.close();
    }

    synchronized void published() {
        if (announced.isPresent()) {
            announce();
        }
    }

    private void handle(Wire.ToSite message) {
        switch (message.getKindCase()) {
            case BEAT -> beat(message.getBeat());
            case OPEN -> open(message.getOpen());
            case STEP -> step(message.getStep());
            case CLOSE ->
                attempts.close(
                        message.getClose().getTerm(),
                        Identifiers.decode(message.getClose().getAttempt()));
            case KIND_NOT_SET -> throw new IllegalArgumentException("a message of no kind");
        }
    }

    private void beat(Wire.Beat beat) {
        if (beat.hasAnchor()) {
            site.checkAnchor(
                    coordinator,
                    new LogHead(beat.getAnchor().getSeq(), beat.getAnchor().getHash()));
        }
        if (!site.mayServe()) {
            close();
            return;
        }
        attempts.renew(
                beat.getTerm(),
                beat.getLeasesList().stream().map(Identifiers::decode).toList(),
                beat.getNamesAll());
        announce();
        outbox.post(Dispatch.heartbeat(coordinator, beat.getSentAt(), attempts.fence(), site.logHead(), site.gauges()));
    }

    private synchronized void announce() {
        Prospectus current = prospectusOf(site.current());
        if (announced.isEmpty()) {
            LOG.info("Connected to {}", coordinator);
        }
        if (!announced.equals(Optional.of(current))) {
            announced = Optional.of(current);
            outbox.post(Dispatch.announcement(coordinator, current, site.logHead()));
        }
    }

    private Prospectus prospectusOf(Snapshot snapshot) {
        return Prospectus.of(snapshot, attempts.policy(), masked.terms());
    }

    private void open(Wire.Open open) {
        Stamp stamp = Identifiers.decode(open.getStamp());
        Purpose purpose;
        Set<DatasetName> datasets;
        try {
            purpose = new Purpose(
                    new AnalystId(open.getAnalyst()), stamp, site.current().version());
            datasets = open.getDatasetsList().stream().map(DatasetName::new).collect(Collectors.toSet());
        } catch (IllegalArgumentException malformed) {
            outbox.post(Dispatch.unreadable(coordinator, stamp));
            return;
        }
        granted(attempts.open(open.getTerm(), stamp.attempt(), purpose.analyst(), subjectOf(open), datasets), purpose)
                .ifPresent(grant -> opened(
                        new Purpose(purpose.analyst(), stamp, grant.value().version()), grant.value()));
    }

    private static Lineage subjectOf(Wire.Open open) {
        Map<String, Object> args = new HashMap<>();
        open.getArgsMap()
                .forEach((name, value) -> args.put(
                        name,
                        switch (value.getKindCase()) {
                            case INTEGER -> value.getInteger();
                            case REAL -> value.getReal();
                            case TRUTH -> value.getTruth();
                            case TEXT, KIND_NOT_SET -> value.getText();
                        }));
        return Subject.of(open.getScript(), args).lineage();
    }

    private synchronized void opened(Purpose purpose, Snapshot pinned) {
        Optional<Prospectus> news = Optional.of(prospectusOf(pinned)).filter(it -> !announced.equals(Optional.of(it)));
        outbox.post(Dispatch.opened(coordinator, purpose, news, site.logHead()));
    }

    private void step(Wire.Step step) {
        Optional<DecodedWork> decoded = decode(step);
        Stamp stamp = Identifiers.decode(step.getStamp());
        Purpose purpose;
        try {
            purpose = new Purpose(new AnalystId(step.getAnalyst()), stamp, new DataVersion(step.getVersion()));
        } catch (IllegalArgumentException malformed) {
            outbox.post(Dispatch.unreadable(coordinator, stamp));
            return;
        }
        if (decoded.isEmpty()) {
            refuse(purpose, Refusal.MALFORMED);
            return;
        }
        Work work = decoded.get().work();
        Optional<Refusal> objection = masked.objectionTo(step, purpose, work);
        if (objection.isPresent()) {
            refuse(purpose, objection.get());
        } else if (step.hasDeal()) {
            granted(attempts.step(step.getTerm(), purpose, decoded.get()), purpose)
                    .ifPresent(grant ->
                            masked.start(Assignment.of(purpose, step.getDeal(), work), grant.lease(), grant.value()));
        } else {
            evaluate(step, purpose, decoded.get());
        }
    }

    private void evaluate(Wire.Step step, Purpose purpose, DecodedWork work) {
        List<Lineage> fragments = work.lineages();
        boolean inFull = step.getInFull();
        List<Wire.Reuse> reuses = step.getReusesList();
        granted(attempts.step(step.getTerm(), purpose, work), purpose)
                .ifPresent(grant -> verifiedIfAsked(step, purpose, fragments, grant)
                        .thenAccept(verdicts -> {
                            if (!grant.lease().hasEnded()) {
                                answer(purpose, fragments, verdicts, inFull, reuses);
                            }
                        })
                        .exceptionally(failure -> {
                            if (!grant.lease().hasEnded()) {
                                failed(purpose, failure instanceof CompletionException ? failure.getCause() : failure);
                            }
                            return null;
                        }));
    }

    private CompletableFuture<List<Verdict>> verifiedIfAsked(
            Wire.Step step,
            Purpose purpose,
            List<Lineage> fragments,
            Attempts.Granted<CompletableFuture<List<Verdict>>> grant) {
        if (step.getVerifyCount() == 0) {
            grant.lease().noteUnverifiedAnswers();
            return grant.value();
        }
        Set<DatasetName> datasets =
                new HashSet<>(grant.lease().snapshot().tables().keySet());
        datasets.removeIf(dataset -> !step.getVerifyList().contains(dataset.name()));
        return grant.value().thenCompose(verdicts -> site.verify(purpose.version(), datasets, fragments, verdicts));
    }

    private Optional<DecodedWork> decode(Wire.Step step) {
        try {
            return Optional.of(
                    DecodedWork.of(decoder.decode(step), step.getWork().size()));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    private synchronized void answer(
            Purpose purpose, List<Lineage> fragments, List<Verdict> verdicts, boolean inFull, List<Wire.Reuse> reuses) {
        if (!site.mayServe()) {
            close();
        } else if (verdicts.stream().anyMatch(Dispatch::isBulky) && !outbox.hasRoomFor(Dispatch.sizeOf(verdicts))) {
            outbox.post(Dispatch.busy(coordinator, purpose));
        } else if (!outbox.isClosed()) {
            for (Verdict verdict : verdicts) {
                if (verdict instanceof Verdict.Refused(Refusal refusal)) {
                    note(purpose, refusal);
                    break;
                }
            }
            outbox.post(Dispatch.answers(coordinator, purpose, fragments, verdicts, sentTables, inFull)
                    .confirming(coordinator, purpose, reuses));
        }
    }

    /** An exception's message might quote a value, so not even the site's own log gets it. */
    private void failed(Purpose purpose, Throwable failure) {
        if (failure instanceof CancellationException) {
            outbox.post(Dispatch.busy(coordinator, purpose));
        } else {
            LOG.error(
                    "job {}: step {} failed with {} at {}",
                    purpose.stamp().attempt().job(),
                    purpose.stamp().step(),
                    failure.getClass().getName(),
                    List.of(failure.getStackTrace()));
            refuse(purpose, Refusal.MALFORMED);
        }
    }

    private void refuse(Purpose purpose, Refusal refusal) {
        note(purpose, refusal);
        outbox.post(Dispatch.refusal(coordinator, purpose, refusal));
    }

    private static void note(Purpose purpose, Refusal refusal) {
        LOG.info(
                "job {}: step {} refused as {}",
                purpose.stamp().attempt().job(),
                purpose.stamp().step(),
                refusal);
    }

    /** Replies to whatever was not granted. */
    private <T> Optional<Attempts.Granted<T>> granted(Attempts.Outcome<T> outcome, Purpose purpose) {
        switch (outcome) {
            case Attempts.Granted<T> grant -> {
                return Optional.of(grant);
            }
            case Attempts.Refused<T>(Refusal refusal) -> refuse(purpose, refusal);
            case Attempts.Busy<T> _ -> outbox.post(Dispatch.busy(coordinator, purpose));
            case Attempts.Spoiled<T> _ -> outbox.post(Dispatch.spoiled(coordinator, purpose));
            case Attempts.Fenced<T> _ ->
                LOG.debug("{} no longer leads, so {} is not served", coordinator, purpose.stamp());
        }
        return Optional.empty();
    }

    /** Listens to one link. All that comes on the bulk link is a sign of life. */
    private final class Ear implements Link.Listener {
        private final Lane lane;
        private volatile long heardAt = clock.nanos();
        private volatile Duration patience = RINGING;

        Ear(Lane lane) {
            this.lane = lane;
        }

        boolean hasWaitedTooLong() {
            return clock.hasPassed(patience, heardAt);
        }

        @Override
        public void stirred() {
            heardAt = clock.nanos();
            patience = SILENCE;
        }

        @Override
        public void received(ByteString message) {
            stirred();
            if (lane == Lane.MAIN && !outbox.isClosed()) {
                handle(Messages.parse(Wire.ToSite.getDefaultInstance(), message));
            }
        }

        @Override
        public void closed() {
            close();
        }
    }
}
