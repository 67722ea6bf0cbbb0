package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.cli.PublishOptions;
import org.larkspur.cli.Subcommand;
import org.larkspur.site.SiteConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "publish",
        description = "Has the site on this machine serve a new version of its data.",
        footer = "  larkspur publish /etc/larkspur/site.json /srv/loans/2026-q4 --as-of 2026-12-31")
public final class PublishCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "CONFIG", description = "The site's configuration.")
    private Path config;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FOLDER",
            description = "The datasets to add or replace. The site keeps its own copy of their rows.")
    private Optional<Path> folder = Optional.empty();

    @Mixin
    private PublishOptions options;

    @Override
    protected void run() throws IOException {
        options.report("Now serving", options.publish(SiteConfig.read(config), folder));
    }
}
