package org.larkspur.spark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.spark.deploy.DeployMessages.MasterStateResponse;
import org.apache.spark.deploy.DeployMessages.RequestMasterState$;
import org.apache.spark.deploy.master.Master;
import org.apache.spark.deploy.master.WorkerInfo;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.RpcTimeout;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.OperatorPages;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.cluster.ProcessHealth;
import org.larkspur.spark.cluster.SparkSettings;
import org.slf4j.LoggerFactory;
import scala.concurrent.duration.Duration;
import scala.reflect.ClassTag;

/** Runs Spark's standalone master, closed to all who lack the site's secret. */
public final class MasterMain {
    private static final RpcTimeout PATIENCE = new RpcTimeout(Duration.create(2, TimeUnit.SECONDS), "health");

    private final RpcEndpointRef master;

    private MasterMain(RpcEndpointRef master) {
        this.master = master;
    }

    /** Takes the workers' configuration. */
    public static void main(String[] arguments) throws IOException {
        FatalErrors.install();
        WorkersConfig config = WorkersConfig.read(Path.of(arguments[0]));
        WorkersConfig.privateFolder(config.scratchDir());
        SparkSettings settings = SparkSettings.of(config);
        RpcEnv rpc = Master.startRpcEnvAndEndpoint(config.masterHost(), settings.masterPort(), 0, settings.daemon())
                ._1();
        MasterMain running = new MasterMain(rpc.setupEndpointRef(rpc.address(), Master.ENDPOINT_NAME()));
        try (OperatorPages _ = running.health().serveAt(config.masterHttp())) {
            rpc.awaitTermination();
        }
    }

    private ProcessHealth health() {
        ProcessHealth health = new ProcessHealth(
                "master", () -> state().isPresent() ? Optional.empty() : Optional.of("not answering"));
        health.gauge(
                "workers",
                "Workers that are registered and alive",
                () -> read(state ->
                        Stream.of(state.workers()).filter(WorkerInfo::isAlive).count()));
        health.gauge("gateways", "Gateways that are registered", () -> read(state -> state.activeApps().length));
        return health;
    }

    private double read(ToLongFunction<MasterStateResponse> figure) {
        return state().map(state -> (double) figure.applyAsLong(state)).orElse(Double.NaN);
    }

    /** The question waits its turn among the master's messages, so a master that is stuck gives no answer. */
    private Optional<MasterStateResponse> state() {
        try {
            return Optional.of(master.<MasterStateResponse>askSync(
                    RequestMasterState$.MODULE$, PATIENCE, ClassTag.apply(MasterStateResponse.class)));
        } catch (Exception e) {
            LoggerFactory.getLogger(MasterMain.class).warn("The master did not say how it is: {}", e.toString());
            return Optional.empty();
        }
    }
}
