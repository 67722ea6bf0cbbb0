package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.CommandFailure;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "authority",
        description = "Looks after the consortium's certificate authority.",
        footer = {"  larkspur authority create ca", "  larkspur authority revoke ca for-lender-01/cert.pem"})
public final class AuthorityCommand extends CommandBase {
    @Command(description = "Creates the authority in FOLDER. Keep that folder offline: no node needs it.")
    void create(@Parameters(paramLabel = "FOLDER") Path folder) throws IOException {
        if (Files.exists(folder.resolve(Authority.KEY_FILE))) {
            throw new CommandFailure(folder + " holds an authority already, and a new one would disown every node");
        }
        Authority.create().save(folder);
        out().println("Created the authority. Give analysts " + folder.resolve(Credentials.AUTHORITY_FILE) + ".");
    }

    @Command(
            description =
                    "Adds a node's CERTIFICATE, and its renewals, to the revocation list in the authority's FOLDER.")
    void revoke(
            @Parameters(paramLabel = "FOLDER") Path folder, @Parameters(paramLabel = "CERTIFICATE") Path certificate)
            throws IOException {
        String node = Authority.load(folder).revoke(certificate, folder).name();
        out().printf(
                        "Revoked that certificate of %s, and any other on record for its key.%nPut %s beside ca.pem at every node and analyst.%n",
                        node, folder.resolve(Trust.REVOKED_FILE));
    }
}
