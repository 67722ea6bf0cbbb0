package org.larkspur.spark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.larkspur.site.SiteMain;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.cluster.SparkDriver;
import org.larkspur.spark.cluster.SparkSettings;
import org.larkspur.spark.gateway.ShardedScan;

/** Runs a site whose passes are taken by its workers. */
public final class GatewayMain {
    private GatewayMain() {}

    /** Takes the site's configuration, and then its workers'. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        WorkersConfig config = WorkersConfig.read(Path.of(arguments[1]));
        WorkersConfig.privateFolder(config.scratchDir());
        SparkSettings settings = SparkSettings.of(config);
        List<String> names =
                config.workers().stream().map(WorkersConfig.Worker::name).toList();
        SiteMain.serve(
                Path.of(arguments[0]),
                (store, own) -> new ShardedScan(
                        store, own, names, endpoint -> new SparkDriver(settings.driver(), endpoint), System::nanoTime));
    }
}
