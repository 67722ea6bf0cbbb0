package org.larkspur.spark.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.WorkersConfig;
import org.larkspur.site.warmup.SiteWarmUp;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.WorkerIncarnation;
import org.larkspur.spark.worker.ShardScanner;

/**
 * Gives each executor a long-lived {@link ShardScanner}, and a line to the gateway over Spark's own encrypted link. Spark makes
 * plugins and tasks by itself, so both ends are found through a field of this class.
 */
public final class ScanPlugin implements SparkPlugin {
    private static final CompletableFuture<ShardScanner> SCANNER = new CompletableFuture<>();
    private static volatile GatewayEndpoint endpoint;

    static void answerWith(GatewayEndpoint current) {
        endpoint = current;
    }

    static ShardScanner scanner() {
        return SCANNER.join();
    }

    @Override
    public DriverPlugin driverPlugin() {
        GatewayEndpoint answering = endpoint;
        return new DriverPlugin() {
            @Override
            public Object receive(Object call) throws IOException {
                return answering.answer((byte[]) call);
            }
        };
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext context, Map<String, String> extra) {
                FatalErrors.install();
                try {
                    SCANNER.complete(open(context));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }

    private static ShardScanner open(PluginContext context) throws IOException {
        WorkersConfig config = WorkersConfig.read(Path.of(System.getenv(WorkersConfig.FILE_VARIABLE)));
        WorkersConfig.Worker worker = config.worker(System.getenv(WorkersConfig.NAME_VARIABLE));
        ShardScanner scanner = new ShardScanner(
                new WorkerIncarnation(worker.name(), context.executorID(), worker.host()),
                WorkersConfig.privateFolder(worker.stateDir()),
                config.workerThreads(),
                config.workerMemoryBytes(),
                call -> ask(context, call));
        scanner.warmUp(busy -> SiteWarmUp.run(config.scratchDir().resolve("warm-up-" + worker.name()), busy));
        scanner.startHeartbeats();
        return scanner;
    }

    private static byte[] ask(PluginContext context, byte[] call) throws IOException {
        try {
            return (byte[]) context.ask(call);
        } catch (Exception e) {
            throw new IOException("the gateway did not answer", e);
        }
    }
}
