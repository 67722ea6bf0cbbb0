package org.larkspur.cli.doctor;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Printing;
import org.larkspur.cli.TextTable;
import org.larkspur.cli.analyst.ConnectionOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "doctor",
        description =
                "Checks a node's certificates, disks and links, or with no CONFIG the consortium's sites and keys.",
        footer = {
            "  larkspur doctor /etc/larkspur/site.json",
            "  larkspur doctor --api https://hub.example:8443 --ca ca.pem"
        })
public final class DoctorCommand extends CommandBase implements Callable<Integer> {
    @Parameters(paramLabel = "CONFIG", arity = "0..1", description = "A site's or a coordinator's.")
    private Path config;

    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Without settings, gRPC would log every frame among the findings.
        System.getProperties().putIfAbsent("logback.configurationFile", "site-logback.xml");
        List<Finding> findings = config == null ? ConsortiumChecks.of(access.connect()) : NodeChecks.of(config);
        TextTable table = new TextTable("VERDICT", "SUBJECT", "DETAIL");
        findings.forEach(finding -> table.add(finding.verdict(), finding.subject(), finding.detail()));
        printing.print(findings, table);
        boolean failed = findings.stream().anyMatch(finding -> finding.verdict() == Finding.Verdict.FAILED);
        return (failed ? Exit.FAILED : Exit.OK).code();
    }
}
