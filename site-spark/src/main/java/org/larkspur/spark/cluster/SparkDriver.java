package org.larkspur.spark.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.spark.gateway.Cluster;
import org.larkspur.spark.gateway.Cluster.Location;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.concurrent.ExecutionContext;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;
import scala.runtime.BoxedUnit;

/** The gateway as Spark's long-lived driver. A master that restarts has forgotten it, so it then registers anew. */
public final class SparkDriver implements Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(SparkDriver.class);
    private static final Duration LOOK = Duration.ofSeconds(1);

    /** How many looks it waits for a first executor, and for one to come back after the last has gone. */
    private static final int LOOKS_FOR_FIRST = 90;

    private static final int LOOKS_FOR_RETURN = 20;

    private final SparkConf conf;
    private final Thread registrant;
    private volatile Optional<SparkContext> context = Optional.empty();
    private volatile boolean closed;

    /** Returns without waiting for the master. */
    public SparkDriver(SparkConf conf, GatewayEndpoint endpoint) {
        this.conf = conf;
        ScanPlugin.answerWith(endpoint);
        registrant = FatalErrors.essential("spark-driver").start(this::keepRegistered);
    }

    @Override
    public boolean isUp() {
        return context.filter(spark -> !spark.isStopped()).isPresent();
    }

    @Override
    public CompletableFuture<List<byte[]>> run(byte[] batch, List<Location> locations) {
        SparkContext spark = context.orElseThrow();
        List<Tuple2<byte[], Seq<String>>> tasks = locations.stream()
                .map(location -> new Tuple2<>(batch, locations(location)))
                .toList();
        RDD<byte[]> shards = spark.makeRDD(seq(tasks), ClassTag.apply(byte[].class));
        byte[][] results = new byte[locations.size()][];
        SimpleFutureAction<List<byte[]>> job = spark.submitJob(
                shards,
                new ShardTask(locations),
                seq(IntStream.range(0, locations.size())
                        .<Object>mapToObj(shard -> shard)
                        .toList()),
                (shard, result) -> {
                    results[(Integer) shard] = result;
                    return BoxedUnit.UNIT;
                },
                () -> List.of(results));
        CompletableFuture<List<byte[]>> done = new CompletableFuture<>();
        job.onComplete(
                outcome -> outcome.isSuccess()
                        ? done.complete(outcome.get())
                        : done.completeExceptionally(outcome.failed().get()),
                ExecutionContext.fromExecutor(Runnable::run));
        var _ = done.whenComplete((_, _) -> {
            if (done.isCancelled()) {
                job.cancel();
            }
        });
        return done;
    }

    static Seq<String> locations(Location location) {
        List<String> locations = new ArrayList<>(List.of(
                "executor_" + location.first().host() + "_" + location.first().executor()));
        location.second().ifPresent(standby -> locations.add(standby.host()));
        return seq(locations);
    }

    private static <T> Seq<T> seq(List<T> list) {
        return CollectionConverters.asScala(list).toSeq();
    }

    private void keepRegistered() {
        try {
            while (!closed) {
                serveOneApplication();
                Thread.sleep(LOOK);
            }
        } catch (InterruptedException e) {
            LOG.debug("The driver was closed", e);
        }
    }

    /** Scala throws checked exceptions without saying so. */
    private void serveOneApplication() throws InterruptedException {
        try {
            SparkContext spark = new SparkContext(conf);
            context = Optional.of(spark);
            LOG.info("Registered with {} as {}", spark.master(), spark.applicationId());
            awaitEndOf(spark);
        } catch (InterruptedException e) {
            throw e;
        } catch (Exception e) {
            LOG.warn("Spark is not available, so the gateway scans by itself: {}", e.toString());
        } finally {
            Optional<SparkContext> last = context;
            context = Optional.empty();
            last.ifPresent(SparkContext::stop);
        }
    }

    /** The next master would stop the executors one by one, and shards would move for each. So all are given up at once. */
    private void awaitEndOf(SparkContext spark) throws InterruptedException {
        MasterWatch master = MasterWatch.of(spark);
        for (int looksLeft = LOOKS_FOR_FIRST; looksLeft > 0 && !spark.isStopped() && !closed; ) {
            Thread.sleep(LOOK);
            if (master.isGone()) {
                LOG.warn("The master has gone, so the gateway scans by itself");
                return;
            }
            // Spark counts the driver among the executors.
            looksLeft = spark.statusTracker().getExecutorInfos().length > 1 ? LOOKS_FOR_RETURN : looksLeft - 1;
        }
    }

    /** Waits, since a process can hold only one context, and a site that rebuilds its store makes the next. */
    @Override
    public void close() {
        closed = true;
        try {
            registrant.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
