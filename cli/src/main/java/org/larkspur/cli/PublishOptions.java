package org.larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Optional;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.PublishRequest.Mode;
import org.larkspur.site.store.Published;
import org.larkspur.site.store.SiteStore;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags by which an owner says what a folder does to the datasets that are served. */
public final class PublishOptions {
    @Option(names = DroppedRows.FLAG, description = "Publish even if a dataset loses rows or columns.")
    private boolean allowDrops;

    @Option(
            names = SiteStore.APPEND_FLAG,
            description = "Add the folder's rows, which have new keys, to those that are served.")
    private boolean append;

    @Option(
            names = PublishRequest.ERASE_FLAG,
            description = "The rows that the folder lacks are erased at once, from earlier versions too.")
    private boolean erase;

    @Option(
            names = PublishRequest.AS_OF_FLAG,
            paramLabel = "DATE",
            description =
                    "The day of the export, such as 2025-03-31. Results name it. Without FOLDER, it dates the rows that the site has.")
    private Optional<LocalDate> asOf = Optional.empty();

    @Option(
            names = PublishRequest.DRY_RUN_FLAG,
            description = "Check the folder and say what it would do, but change nothing.")
    private boolean dryRun;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public Published publish(SiteConfig site, Optional<Path> folder) throws IOException {
        PublishRequest request = new PublishRequest(folder, mode(), asOf, dryRun);
        if (folder.isEmpty() && (asOf.isEmpty() || request.mode() != Mode.REPLACE)) {
            throw new CommandFailure(Exit.USAGE, "name the FOLDER to publish");
        }
        if (folder.isPresent() && !dryRun) {
            DefaultPolicy.closeBeforePublishing(
                    site.policyFile(), command.commandLine().getErr());
        }
        return SiteAdmin.publish(site, request);
    }

    public boolean isDryRun() {
        return dryRun;
    }

    public boolean erases() {
        return erase && !dryRun;
    }

    /** @param serving how the report begins if the publication has taken effect */
    public void report(String serving, Published published) {
        PrintWriter out = command.commandLine().getOut();
        String state = published.waits() ? "Still serving" : serving;
        out.println((dryRun ? "A dry run: nothing has changed. Without it, the site would serve" : state) + " version "
                + published.version() + ".");
        out.println(published.summary());
    }

    private Mode mode() {
        if (append && (allowDrops || erase)) {
            throw new CommandFailure(
                    Exit.USAGE,
                    "%s drops no rows, so it takes no %s"
                            .formatted(SiteStore.APPEND_FLAG, erase ? PublishRequest.ERASE_FLAG : DroppedRows.FLAG));
        }
        return append ? Mode.APPEND : erase ? Mode.ERASE : allowDrops ? Mode.REPLACE_WITH_DROPS : Mode.REPLACE;
    }
}
