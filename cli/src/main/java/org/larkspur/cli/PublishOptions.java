package org.larkspur.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.store.DroppedRows;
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

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public Published publish(SiteConfig site, Path folder) throws IOException {
        if (append && allowDrops) {
            throw new CommandFailure(
                    Exit.USAGE,
                    "%s drops no rows, so it takes no %s".formatted(SiteStore.APPEND_FLAG, DroppedRows.FLAG));
        }
        DefaultPolicy.closeBeforePublishing(
                site.policyFile(), command.commandLine().getErr());
        return append
                ? SiteAdmin.append(site, folder)
                : SiteAdmin.publish(site, folder, allowDrops ? DroppedRows.ALLOW : DroppedRows.REFUSE);
    }
}
