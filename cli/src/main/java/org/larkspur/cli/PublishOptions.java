package org.larkspur.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.Published;
import org.larkspur.site.store.RepeatedRows;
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
            names = RepeatedRows.FLAG,
            description = "Append rows without keys even if the very same rows were added before.")
    private boolean allowRepeats;

    @Option(
            names = RepeatedRows.SKIP_FLAG,
            description = "Leave out a file without keys whose very rows were added before, and append the others.")
    private boolean skipRepeats;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public Published publish(SiteConfig site, Path folder) throws IOException {
        if (append && allowDrops) {
            throw new CommandFailure(
                    Exit.USAGE,
                    "%s drops no rows, so it takes no %s".formatted(SiteStore.APPEND_FLAG, DroppedRows.FLAG));
        }
        if ((allowRepeats || skipRepeats) && !append) {
            throw new CommandFailure(
                    Exit.USAGE,
                    (allowRepeats ? RepeatedRows.FLAG : RepeatedRows.SKIP_FLAG) + " needs " + SiteStore.APPEND_FLAG);
        }
        if (allowRepeats && skipRepeats) {
            throw new CommandFailure(
                    Exit.USAGE, "give either %s or %s".formatted(RepeatedRows.FLAG, RepeatedRows.SKIP_FLAG));
        }
        RepeatedRows repeats =
                allowRepeats ? RepeatedRows.ALLOW : skipRepeats ? RepeatedRows.SKIP : RepeatedRows.REFUSE;
        DefaultPolicy.closeBeforePublishing(
                site.policyFile(), command.commandLine().getErr());
        return append
                ? SiteAdmin.append(site, folder, repeats)
                : SiteAdmin.publish(site, folder, allowDrops ? DroppedRows.ALLOW : DroppedRows.REFUSE);
    }
}
