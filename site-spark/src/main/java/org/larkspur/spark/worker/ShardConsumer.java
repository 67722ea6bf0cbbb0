package org.larkspur.spark.worker;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.PassRequest;
import org.larkspur.spark.wire.ShardOutcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stand-in on one shard for a consumer that waits in the gateway. */
final class ShardConsumer {
    private static final Logger LOG = LoggerFactory.getLogger(ShardConsumer.class);

    private final Request request;
    private final Cohort cohort;
    private final CompletableFuture<Shardable<?>> consumer = new CompletableFuture<>();

    ShardConsumer(
            PassRequest passRequest,
            Shard shard,
            List<TableCopy> tables,
            Map<KeyDigest, Table> keyHashes,
            KeptValues kept) {
        Snapshot snapshot = new Snapshot(
                passRequest.version(),
                tables.stream()
                        .collect(Collectors.toMap(table -> table.holding().dataset(), table -> table)),
                keyHashes);
        kept.follow(passRequest.kept());
        request = new Request(
                passRequest.attempt(),
                passRequest.analyst(),
                snapshot,
                passRequest.rules(),
                kept,
                kept.newDrafts(),
                passRequest.cancellable(),
                shard);
        PassRequest.ConsumerSpec spec =
                ObjectCodec.unpack(passRequest.spec(), PassRequest.ConsumerSpec.class, snapshot.tables());
        cohort = spec.cohort();
        try {
            consumer.complete(spec.shardPlan().consumer(request));
        } catch (RuntimeException | Error e) {
            consumer.completeExceptionally(e);
        }
    }

    /** Fails only if a block could not be had. */
    CompletableFuture<ShardOutcome> submit(Scan scan) {
        long start = System.nanoTime();
        return consumer.thenCompose(made -> scan.submit(request, cohort, made).<ShardOutcome>thenApply(pass -> {
                    request.drafts().handOver(!made.satisfied());
                    return new ShardOutcome.Found(pass.filterCounts(), made.findings(), System.nanoTime() - start);
                }))
                .exceptionally(this::outcomeOf);
    }

    void abandon() {
        request.drafts().abandon();
    }

    private ShardOutcome outcomeOf(Throwable failure) {
        request.drafts().handOver(false);
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof CancellationException)) {
            // Not the message, which might hold a value.
            Object reason = cause instanceof Declined declined
                    ? declined.verdict()
                    : cause.getClass().getName();
            LOG.warn("job {}: a consumer failed on {}: {}", request.attempt(), request.shard(), reason);
        }
        if (cause instanceof UncheckedIOException unreadable) {
            throw unreadable;
        }
        // This also logs what was unforeseen, without its message.
        Verdict verdict = Declined.verdictOf(cause);
        return cause instanceof Declined ? new ShardOutcome.Stopped(verdict) : new ShardOutcome.Unfinished();
    }
}
