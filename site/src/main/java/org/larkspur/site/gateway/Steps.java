package org.larkspur.site.gateway;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.ArgumentCodec;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.WorkDecoder;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.JobScript;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One session's steps, each from its bytes to its reply. They must be read in the order in which they came. */
final class Steps {
    private static final Logger LOG = LoggerFactory.getLogger(Steps.class);

    private final String coordinator;
    private final Attempts attempts;
    private final SiteStatus site;
    private final MaskedSteps masked;
    private final Outbox outbox;
    private final Refusals refusals;
    private final WorkDecoder decoder = new WorkDecoder();
    private final SentTables sentTables = new SentTables();

    Steps(String coordinator, Attempts attempts, SiteStatus site, MaskedSteps masked, Outbox outbox) {
        this.coordinator = coordinator;
        this.attempts = attempts;
        this.site = site;
        this.masked = masked;
        this.outbox = outbox;
        this.refusals = new Refusals(coordinator, outbox);
    }

    /** Takes the step's dictionary entries, and returns the rest of its handling. */
    Runnable read(Wire.Step step) {
        Stamp stamp = Identifiers.decode(step.getStamp());
        AtomicReference<Optional<Supplier<Work>>> work = new AtomicReference<>(Optional.empty());
        if (!step.getKeepsPlace()) {
            inHand(stamp, () -> work.set(unlessMalformed(() -> decoder.read(step))));
        }
        return () -> inHand(stamp, () -> take(step, stamp, work.get()));
    }

    private void inHand(Stamp stamp, Runnable handling) {
        attempts.suspects().begin(stamp.attempt().job());
        try {
            handling.run();
        } catch (Error e) {
            // Here, while the job is still in hand.
            FatalErrors.cannotGoOn(e);
            throw e;
        } finally {
            attempts.suspects().end(stamp.attempt().job());
        }
    }

    private void take(Wire.Step step, Stamp stamp, Optional<Supplier<Work>> encoded) {
        boolean barred = attempts.suspects().isBarred(stamp.attempt().job());
        Optional<DecodedWork> decoded = encoded.filter(_ -> !barred)
                .flatMap(work -> unlessMalformed(
                        () -> DecodedWork.of(work.get(), step.getWork().size())));
        Purpose purpose;
        try {
            purpose = new Purpose(new AnalystId(step.getAnalyst()), stamp, new DataVersion(step.getVersion()));
        } catch (IllegalArgumentException malformed) {
            outbox.post(OutgoingMessage.unreadable(coordinator, stamp));
            return;
        }
        if (step.getKeepsPlace()) {
            attempts.keepPlace(step.getTerm(), stamp.attempt())
                    .ifPresent(waits -> outbox.post(OutgoingMessage.busy(coordinator, purpose, !waits)));
            return;
        }
        if (decoded.isEmpty()) {
            refusals.refuse(purpose, barred ? Refusal.TOO_LARGE : Refusal.MALFORMED);
            return;
        }
        attempts.served().awaitSync(purpose.stamp().attempt().job());
        Work work = decoded.get().work();
        Optional<Refusal> objection = masked.objectionTo(step, purpose, work);
        if (objection.isPresent()) {
            refusals.refuse(purpose, objection.get());
        } else if (step.hasDeal()) {
            refusals.granted(
                            attempts.step(
                                    step.getTerm(),
                                    purpose,
                                    scriptOf(step),
                                    decoded.get(),
                                    OptionalInt.of(step.getDeal().getThreshold()),
                                    false),
                            purpose)
                    .ifPresent(grant -> masked.start(
                            step.getDeal(), purpose.under(grant.lease().policy()), work, grant.lease(), grant.value()));
        } else {
            evaluate(step, purpose, decoded.get());
        }
    }

    private void evaluate(Wire.Step step, Purpose purpose, DecodedWork work) {
        boolean inFull = step.getInFull();
        List<Wire.Reuse> reuses = step.getReusesList();
        refusals.granted(
                        attempts.step(
                                step.getTerm(),
                                purpose,
                                scriptOf(step),
                                work,
                                OptionalInt.empty(),
                                step.getMayRepeat()),
                        purpose)
                .ifPresent(grant -> grant.value()
                        .verdicts()
                        .thenAccept(verdicts -> {
                            if (grant.lease().hasEnded()) {
                                throw new CancellationException();
                            }
                            inTurnIfBulky(
                                    verdicts,
                                    () -> answer(
                                            purpose.under(grant.lease().policy()),
                                            grant.value().permit(),
                                            work,
                                            verdicts,
                                            inFull,
                                            reuses));
                        })
                        .exceptionally(failure -> {
                            failed(
                                    purpose,
                                    grant.lease(),
                                    failure instanceof CompletionException ? failure.getCause() : failure);
                            return null;
                        }));
    }

    private static JobScript scriptOf(Wire.Step step) {
        return step.hasCall()
                ? JobScript.of(
                        step.getCall().getScriptSha256(),
                        ArgumentCodec.decode(step.getCall().getArgsMap()))
                : JobScript.knownBy(
                        step.hasSubject() ? Optional.of(Identifiers.decode(step.getSubject())) : Optional.empty());
    }

    private static <T> Optional<T> unlessMalformed(Supplier<T> decoding) {
        try {
            return Optional.of(decoding.get());
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    /** Large replies compete for room, and a confirmation must follow its table. A small reply need not wait while they are encoded. */
    private void inTurnIfBulky(List<Verdict> verdicts, Runnable answering) {
        if (verdicts.stream().anyMatch(OutgoingMessage::isBulky)) {
            synchronized (sentTables) {
                answering.run();
            }
        } else {
            answering.run();
        }
    }

    /** The policy may have changed during the scan. Under a higher threshold the step is asked, and judged, again. */
    private void answer(
            Purpose purpose,
            Permit permit,
            DecodedWork work,
            List<Verdict> verdicts,
            boolean inFull,
            List<Wire.Reuse> reuses) {
        Optional<Refusal> objection = permit.objection().or(() -> masked.objectionTo(reuses));
        Approvals approvals = permit.approvalsNow();
        if (!site.mayServe()) {
            outbox.close();
        } else if (objection.isPresent()) {
            refusals.refuse(purpose, objection.get());
        } else if (permit.isOutdated()
                || permit.needsJudgingUnder(approvals)
                || (verdicts.stream().anyMatch(OutgoingMessage::isBulky) && !outbox.hasRoomFor(verdicts))) {
            outbox.post(OutgoingMessage.busy(coordinator, purpose));
        } else if (!outbox.isClosed()) {
            for (Verdict verdict : verdicts) {
                if (verdict instanceof Verdict.Refused(Refusal refusal)) {
                    Refusals.note(purpose, refusal);
                    break;
                }
            }
            outbox.post(
                    OutgoingMessage.answers(coordinator, purpose, work, verdicts, sentTables, inFull)
                            .confirming(coordinator, purpose, reuses),
                    () -> permit.isRevoked(approvals)
                            || masked.objectionTo(reuses).isPresent());
        }
    }

    /** An exception's message might quote a value, so not even the site's own log gets it. */
    private void failed(Purpose purpose, Lease lease, Throwable failure) {
        boolean wasCutShort = lease.hasEnded();
        if (lease.isAbandoned()) {
            return;
        }
        if (!site.mayServe()) {
            outbox.close();
        } else if (wasCutShort || failure instanceof CancellationException) {
            outbox.post(OutgoingMessage.busy(coordinator, purpose));
        } else {
            LOG.error(
                    "job {}: step {} failed with {} at {}",
                    purpose.stamp().attempt().job(),
                    purpose.stamp().step(),
                    failure.getClass().getName(),
                    List.of(failure.getStackTrace()));
            refusals.refuse(purpose, failure instanceof OutOfMemoryError ? Refusal.TOO_LARGE : Refusal.MALFORMED);
        }
    }
}
