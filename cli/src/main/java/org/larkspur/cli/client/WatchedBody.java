package org.larkspur.cli.client;

import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;

/** A reply's body, which may take any time but may not stand still. A request's own timeout ends with the headers. */
final class WatchedBody implements HttpResponse.BodySubscriber<byte[]> {
    private final HttpResponse.BodySubscriber<byte[]> bytes = HttpResponse.BodySubscribers.ofByteArray();
    private final CompletableFuture<byte[]> body =
            bytes.getBody().toCompletableFuture().copy();
    private final Duration silence;
    private volatile long heardAtNanos = System.nanoTime();

    WatchedBody(Duration silence) {
        this.silence = silence;
    }

    @Override
    public CompletionStage<byte[]> getBody() {
        return body;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        bytes.onSubscribe(subscription);
        watch(subscription);
    }

    private void watch(Flow.Subscription subscription) {
        long left = heardAtNanos + silence.toNanos() - System.nanoTime();
        if (left > 0 && !body.isDone()) {
            CompletableFuture.delayedExecutor(left, TimeUnit.NANOSECONDS).execute(() -> watch(subscription));
        } else if (body.completeExceptionally(new HttpTimeoutException("its reply stopped halfway"))) {
            subscription.cancel();
        }
    }

    @Override
    public void onNext(List<ByteBuffer> part) {
        heardAtNanos = System.nanoTime();
        bytes.onNext(part);
    }

    @Override
    public void onError(Throwable failure) {
        bytes.onError(failure);
    }

    @Override
    public void onComplete() {
        bytes.onComplete();
    }
}
