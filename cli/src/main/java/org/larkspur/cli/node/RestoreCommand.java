package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.Subcommand;
import org.larkspur.coordinator.CoordinatorConfig;
import org.larkspur.coordinator.ledger.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Puts a backup in place of a stopped coordinator's ledger, which is kept beside it.",
        footer = "  larkspur restore /etc/larkspur/coordinator.json /backups/monday")
public final class RestoreCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "CONFIG", description = "The coordinator's configuration.")
    private Path config;

    @Parameters(index = "1", paramLabel = "FOLDER", description = "What `larkspur backup` wrote.")
    private Path folder;

    @Override
    protected void run() throws IOException, InterruptedException {
        Backup.Summary summary = Backup.restore(CoordinatorConfig.read(config).ledger(), folder);
        out().println("Restored " + BackupCommand.describe(summary)
                + ". Restore the same backup at every coordinator before you start any.");
        BackupCommand.requireWhole(summary);
    }
}
