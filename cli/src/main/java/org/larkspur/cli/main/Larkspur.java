package org.larkspur.cli.main;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.ByteSize;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.DateOption;
import org.larkspur.cli.Exit;
import org.larkspur.cli.analyst.AnchorCommand;
import org.larkspur.cli.analyst.ApproveCommand;
import org.larkspur.cli.analyst.CancelCommand;
import org.larkspur.cli.analyst.ConsoleCommand;
import org.larkspur.cli.analyst.DatasetsCommand;
import org.larkspur.cli.analyst.ExplainCommand;
import org.larkspur.cli.analyst.FetchCommand;
import org.larkspur.cli.analyst.JobsCommand;
import org.larkspur.cli.analyst.LibraryCommand;
import org.larkspur.cli.analyst.LoginCommand;
import org.larkspur.cli.analyst.OperatorCommand;
import org.larkspur.cli.analyst.RepeatCommand;
import org.larkspur.cli.analyst.ResumeCommand;
import org.larkspur.cli.analyst.RunCommand;
import org.larkspur.cli.audit.AuditCommand;
import org.larkspur.cli.cluster.ClusterCommand;
import org.larkspur.cli.doctor.DoctorCommand;
import org.larkspur.cli.generate.GenerateCommand;
import org.larkspur.cli.node.AuthorityCommand;
import org.larkspur.cli.node.BackupCommand;
import org.larkspur.cli.node.CoordinatorCommand;
import org.larkspur.cli.node.EnrolCommand;
import org.larkspur.cli.node.PublishCommand;
import org.larkspur.cli.node.RecordLossCommand;
import org.larkspur.cli.node.RestoreCommand;
import org.larkspur.cli.node.SchemaCommand;
import org.larkspur.cli.node.SiteCommand;
import org.larkspur.cli.node.SparkCommand;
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
        version = "Larkspur 0.5.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpWidth = 110,
        subcommands = {
            DemoCommand.class,
            LoginCommand.class,
            RunCommand.class,
            ExplainCommand.class,
            DatasetsCommand.class,
            JobsCommand.class,
            FetchCommand.class,
            RepeatCommand.class,
            ResumeCommand.class,
            CancelCommand.class,
            ConsoleCommand.class,
            OperatorCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            SiteCommand.class,
            CoordinatorCommand.class,
            SparkCommand.class,
            SchemaCommand.class,
            PublishCommand.class,
            ApproveCommand.class,
            LibraryCommand.class,
            AuthorityCommand.class,
            EnrolCommand.class,
            TokenCommand.class,
            DoctorCommand.class,
            ScoreCommand.class,
            AnchorCommand.class,
            AuditCommand.class,
            RecordLossCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            GenerateCommand.class,
            AutoComplete.GenerateCompletion.class
        })
public final class Larkspur {
    private Larkspur() {}

    public static void main(String[] args) {
        List<String> words = new ArrayList<>(List.of(args));
        // The benchmark has options, and a --help, of its own.
        if (words.indexOf("bench") == 0) {
            words.add(1, "--");
        }
        int status = commandLine().execute(words.toArray(String[]::new));
        // A PrintStream throws nothing, whatever becomes of its bytes.
        if (status == 0 && System.out.checkError()) {
            System.err.println("larkspur: the command was carried out, but its standard output could not be written");
            status = Exit.FAILED.code();
        }
        System.exit(status);
    }

    public static CommandLine commandLine() {
        CommandLine larkspur = new CommandLine(new Larkspur());
        // Set here, since every subcommand would inherit them from the annotation.
        larkspur.getCommandSpec()
                .usageMessage()
                .footerHeading("%nExamples:%n")
                .footer(
                        "  larkspur demo",
                        "  larkspur cluster up --dir run --rows 100000",
                        "  larkspur run examples/ridge-cg.dml X=loans Y=margins B=beta",
                        "  larkspur run --help")
                .exitCodeListHeading("%nExit codes:%n")
                .exitCodeList(Exit.meanings());
        return larkspur.registerConverter(ByteSize.class, ByteSize::parse)
                .registerConverter(LocalDate.class, DateOption::parse)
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
