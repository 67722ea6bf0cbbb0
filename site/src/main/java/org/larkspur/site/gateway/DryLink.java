package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.DictionaryMirror;
import org.larkspur.protocol.codec.EncodedWork;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.WorkDecoder;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.Snapshot;

/**
 * Takes steps from their bytes to the bytes of their replies, as a session does, but has no link and no log. The replies
 * are thrown away. It serves to get that path compiled, on tables that are made up. Not for several threads.
 */
public final class DryLink {
    private static final String NOBODY = "nobody";

    private final Evaluator evaluator;
    private final DictionaryMirror mirror = new DictionaryMirror();
    private final WorkDecoder decoder = new WorkDecoder();
    private final SentTables sent = new SentTables();

    public DryLink(Evaluator evaluator) {
        this.evaluator = evaluator;
    }

    public CompletableFuture<List<Verdict>> step(Stamp stamp, Snapshot madeUp, EncodedWork work) {
        Wire.Step.Builder head = Wire.Step.newBuilder()
                .setStamp(Identifiers.encode(stamp))
                .setAnalyst(NOBODY)
                .setVersion(madeUp.version().name());
        ByteString bytes = ByteString.copyFrom(work.message(head, mirror).toByteArray());
        Wire.Step step = Messages.parse(Wire.ToSite.getDefaultInstance(), bytes).getStep();
        DecodedWork decoded = DecodedWork.of(decoder.decode(step), bytes.size());
        Purpose purpose = new Purpose(
                new AnalystId(step.getAnalyst()),
                Identifiers.decode(step.getStamp()),
                new DataVersion(step.getVersion()));
        return evaluator
                .evaluate(stamp.attempt(), purpose.analyst(), madeUp, SitePolicy.LEAST_THRESHOLD, decoded.work())
                .thenApply(verdicts -> reply(purpose, decoded, verdicts));
    }

    private synchronized List<Verdict> reply(Purpose purpose, DecodedWork work, List<Verdict> verdicts) {
        OutgoingMessage.answers(NOBODY, purpose, work, verdicts, sent, false);
        return verdicts;
    }
}
