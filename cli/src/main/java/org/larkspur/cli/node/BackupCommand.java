package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Subcommand;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.coordinator.ledger.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description =
                "Copies a coordinator's ledger, with all results, to a new folder. The coordinator keeps running.",
        footer = "  larkspur backup /etc/larkspur/coordinator.json /backups/monday")
public final class BackupCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "CONFIG", description = "The coordinator's configuration.")
    private Path config;

    @Parameters(index = "1", paramLabel = "FOLDER", description = "Where the backup goes. It must not exist yet.")
    private Path folder;

    @Option(
            names = "--as-it-is",
            description = "Copy the ledger even if it may lack the latest jobs, as when the coordinators are stopped.")
    private boolean asItIs;

    @Override
    protected void run() throws IOException, InterruptedException {
        try {
            Backup.Summary summary = Backup.take(CoordinatorConfig.read(config).ledger(), folder, !asItIs);
            out().println("Backed up " + describe(summary) + " to " + folder + ".");
            requireWhole(summary);
        } catch (Backup.MayBeBehind e) {
            throw new CommandFailure(
                    Exit.UNAVAILABLE, e.getMessage() + ". Back up another coordinator, or later, or add --as-it-is");
        }
    }

    static String describe(Backup.Summary summary) {
        return "%d jobs with %d bytes of scripts, plans and results".formatted(summary.jobs(), summary.bytes());
    }

    static void requireWhole(Backup.Summary summary) {
        if (!summary.damaged().isEmpty()) {
            throw new CommandFailure("all else was copied, but a part of each of these jobs is damaged or missing: "
                    + summary.damaged());
        }
    }
}
