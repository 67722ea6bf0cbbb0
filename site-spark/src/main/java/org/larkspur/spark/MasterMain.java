package org.larkspur.spark;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.spark.deploy.master.Master;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.cluster.SparkSettings;

/** Runs Spark's standalone master, closed to all who lack the site's secret. */
public final class MasterMain {
    private MasterMain() {}

    /** Takes the workers' configuration. */
    public static void main(String[] arguments) throws IOException {
        WorkersConfig config = WorkersConfig.read(Path.of(arguments[0]));
        SparkSettings settings = SparkSettings.of(config);
        settings.daemon().forEach(System::setProperty);
        Master.main(new String[] {
            "--host", config.masterHost(), "--port", String.valueOf(settings.masterPort()), "--webui-port", "0"
        });
    }
}
