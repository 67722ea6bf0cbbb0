package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.cli.Exit;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "publish",
        description = "Has the site on this machine serve a new version of its data.",
        footerHeading = "%nExample:%n",
        footer = "  larkspur publish /etc/larkspur/site.json /srv/loans/2026-q4")
public final class PublishCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "CONFIG", description = "The site's configuration.")
    private Path config;

    @Parameters(
            index = "1",
            paramLabel = "FOLDER",
            description = "All of its datasets. Keep them: a lost disk is rebuilt from here.")
    private Path folder;

    @Override
    public Integer call() throws IOException {
        DataVersion version = SiteAdmin.publish(SiteConfig.read(config), folder.toAbsolutePath());
        spec.commandLine().getOut().println("Now serving version " + version + ".");
        return Exit.OK.code();
    }
}
