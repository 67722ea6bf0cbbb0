package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Admits and removes analysts. Copy the changed file to every coordinator.",
        footer = "  larkspur token issue /etc/larkspur/tokens.sha256 ada@bank.example --days 90")
public final class TokenCommand extends CommandBase {
    @Command(description = "Prints a new token, this once, and adds its hash to the coordinators' FILE.")
    void issue(
            @Parameters(paramLabel = "FILE") Path file,
            @Parameters(paramLabel = "ANALYST") String analyst,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = "365",
                            description = "It expires after so many days. Default: 365.")
                    int days)
            throws IOException {
        if (days < 1) {
            throw new CommandFailure(Exit.USAGE, "--days must be 1 or more");
        }
        Instant expiry = Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofDays(days));
        out().println(new TokenFile(file)
                .issue(List.of(new AnalystId(analyst)), Optional.of(expiry))
                .get(analyst));
    }

    @Command(description = "Takes all of an analyst's tokens out of FILE.")
    void revoke(@Parameters(paramLabel = "FILE") Path file, @Parameters(paramLabel = "ANALYST") String analyst)
            throws IOException {
        if (new TokenFile(file).revoke(new AnalystId(analyst)) == 0) {
            throw new CommandFailure(file + " has no token of " + analyst);
        }
    }
}
