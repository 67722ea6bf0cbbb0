package org.larkspur.cli;

import org.larkspur.cli.generate.GenerateCommand;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code larkspur} command. */
@Command(
        name = "larkspur",
        description = "Runs matrix scripts over data that cannot be pooled.",
        version = "Larkspur 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpWidth = 110,
        subcommands = {GenerateCommand.class, AutoComplete.GenerateCompletion.class})
public final class Larkspur {
    private Larkspur() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Larkspur())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler(Larkspur::report);
    }

    private static int report(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        CommandFailure worded = CommandFailure.describe(failure).orElseThrow(() -> failure);
        command.getErr().println("larkspur: " + worded.getMessage());
        return worded.exit().code();
    }
}
