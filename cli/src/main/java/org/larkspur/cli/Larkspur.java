package org.larkspur.cli;

import org.larkspur.cli.analyst.AnchorCommand;
import org.larkspur.cli.analyst.CancelCommand;
import org.larkspur.cli.analyst.DatasetsCommand;
import org.larkspur.cli.analyst.ExplainCommand;
import org.larkspur.cli.analyst.FetchCommand;
import org.larkspur.cli.analyst.JobsCommand;
import org.larkspur.cli.analyst.RunCommand;
import org.larkspur.cli.audit.AuditCommand;
import org.larkspur.cli.cluster.ClusterCommand;
import org.larkspur.cli.doctor.DoctorCommand;
import org.larkspur.cli.generate.GenerateCommand;
import org.larkspur.cli.node.AuthorityCommand;
import org.larkspur.cli.node.CoordinatorCommand;
import org.larkspur.cli.node.EnrolCommand;
import org.larkspur.cli.node.PublishCommand;
import org.larkspur.cli.node.SiteCommand;
import org.larkspur.cli.node.TokenCommand;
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
        subcommands = {
            DemoCommand.class,
            RunCommand.class,
            ExplainCommand.class,
            DatasetsCommand.class,
            JobsCommand.class,
            FetchCommand.class,
            CancelCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            SiteCommand.class,
            CoordinatorCommand.class,
            PublishCommand.class,
            AuthorityCommand.class,
            EnrolCommand.class,
            TokenCommand.class,
            DoctorCommand.class,
            AnchorCommand.class,
            AuditCommand.class,
            GenerateCommand.class,
            AutoComplete.GenerateCompletion.class
        },
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:done",
            "1:failed for another reason",
            "2:the command line is wrong",
            "3:the script is wrong or unsupported",
            "4:refused: privacy rules, policy, mismatched keys or an unknown token",
            "5:the tolerance cannot be vouched for",
            "6:a site or the coordinators cannot be reached"
        })
public final class Larkspur {
    private Larkspur() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        CommandLine larkspur = new CommandLine(new Larkspur());
        // The benchmark has options, and a --help, of its own.
        larkspur.getSubcommands()
                .get("bench")
                .setUnmatchedOptionsArePositionalParams(true)
                .setStopAtPositional(true);
        return larkspur.registerConverter(ByteSize.class, ByteSize::parse)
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
