package org.larkspur.coordinator.federation;

import java.util.Optional;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.library.Signature;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.ArgumentCodec;
import org.larkspur.protocol.codec.Identifiers;

/**
 * In whose name, and for which script, a step is sent.
 *
 * @param call of a procedure, whose arguments a site must see to judge them
 */
record StepAuthor(AnalystId analyst, Wire.Hash subject, Optional<Wire.Call> call) {
    static StepAuthor of(Submission submission) {
        Subject subject = Subject.of(submission.script(), submission.args());
        return new StepAuthor(
                submission.analyst(),
                Identifiers.encode(subject.lineage()),
                Signature.of(submission.script())
                        .map(_ -> Wire.Call.newBuilder()
                                .setScriptSha256(subject.scriptSha256())
                                .putAllArgs(ArgumentCodec.encode(submission.args()))
                                .build()));
    }

    /** @param remembered whether the site is sure to know the attempt */
    Wire.Step.Builder step(boolean remembered) {
        Wire.Step.Builder step =
                Wire.Step.newBuilder().setAnalyst(analyst.name()).setSubject(subject);
        call.filter(_ -> !remembered).ifPresent(step::setCall);
        return step;
    }
}
