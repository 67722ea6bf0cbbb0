package org.larkspur.spark.gateway;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.FilterCounts;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Shardable;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.PassRequest;
import org.larkspur.spark.wire.ShardOutcome;

/** A consumer that waits in the gateway while its copies scan the shards. */
record WaitingConsumer<F>(
        RemoteAttempts.Registration registration,
        Request request,
        Cohort cohort,
        Shardable<F> consumer,
        CompletableFuture<PassResult> done) {
    PassRequest passRequest() {
        return new PassRequest(
                registration.number(),
                registration.cut(),
                request.attempt(),
                request.analyst(),
                request.snapshot().version(),
                request.rules(),
                request.kept().inventory(),
                request.cancellable(),
                ObjectCodec.pack(new PassRequest.ConsumerSpec(cohort, consumer.shardPlan())));
    }

    /** The memory of one copy, with which the size of its findings goes. */
    long bytes() {
        return consumer.sharedBytes() + consumer.bytesPerAccumulator();
    }

    /** Ends the pass with one outcome from each shard, none of them unfinished. The consumer is given all or none. */
    void completeWith(List<ShardOutcome> outcomes) {
        try {
            done.complete(addUp(outcomes.stream().map(WaitingConsumer::found).toList()));
        } catch (RuntimeException | Error e) {
            done.completeExceptionally(e);
        }
    }

    /** Ends the pass as one that the consumer takes itself. */
    void follow(CompletableFuture<PassResult> pass) {
        var _ = pass.whenComplete((whole, failure) -> {
            if (failure == null) {
                done.complete(whole);
            } else {
                done.completeExceptionally(failure);
            }
        });
    }

    private static ShardOutcome.Found found(ShardOutcome outcome) {
        return switch (outcome) {
            case ShardOutcome.Found found -> found;
            case ShardOutcome.Stopped(Verdict.Refused(Refusal refusal)) -> throw Declined.because(refusal);
            case ShardOutcome.Stopped _ -> throw Declined.forgotten();
            case ShardOutcome.Unfinished _ -> throw new IllegalArgumentException("a shard is missing");
        };
    }

    @SuppressWarnings("unchecked")
    private PassResult addUp(List<ShardOutcome.Found> found) {
        FilterCounts filterCounts = found.stream()
                .map(ShardOutcome.Found::filterCounts)
                .reduce((sum, more) -> sum.plus(more, request.rules()))
                .orElseThrow();
        if (filterCounts.rows() != request.table(cohort.base()).rows()) {
            throw new IllegalStateException("the shards do not add up to the table");
        }
        found.forEach(shard -> consumer.absorb((F) shard.findings()));
        return PassResult.of(filterCounts, request.rules(), Shard.WHOLE);
    }
}
