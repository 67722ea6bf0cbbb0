package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.CommandFailure;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.identity.SigningRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "enrol",
        aliases = "enroll",
        description = "Gives a node its certificate. The private key never leaves the node.",
        footerHeading = "%nExample, at the site and then at the authority:%n",
        footer = {
            "  larkspur enrol request lender-01 --keys /etc/larkspur/keys",
            "  larkspur enrol sign site lender-01 request.csr --authority ca --out for-lender-01"
        })
public final class EnrolCommand extends CommandBase {
    @Command(description = "Makes a node's key, and a signing request to send to the authority.")
    void request(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--keys", paramLabel = "FOLDER", required = true, description = "Where both go.") Path keys)
            throws IOException {
        if (Files.exists(keys.resolve(Credentials.KEY_FILE))) {
            throw new CommandFailure(
                    keys + " holds a key already. To renew its certificate, send the same request again.");
        }
        SigningRequest request = SigningRequest.create(new SiteId(name).name(), keys);
        out().printf(
                        "Send %s to the authority.%nThe key's fingerprint is %s.%n",
                        keys.resolve(SigningRequest.FILE), request.fingerprint());
    }

    @Command(description = "Signs a request, which may also come from OpenSSL.")
    void sign(
            @Parameters(paramLabel = "ROLE", description = "site or coordinator") Role role,
            @Parameters(paramLabel = "NAME", description = "Must be the request's common name.") String name,
            @Parameters(paramLabel = "REQUEST") Path file,
            @Option(
                            names = "--authority",
                            paramLabel = "FOLDER",
                            required = true,
                            description = "From 'authority create'.")
                    Path authority,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            description = "A name or address of a coordinator. Repeat it for each.")
                    List<String> hosts,
            @Option(
                            names = "--out",
                            paramLabel = "FOLDER",
                            required = true,
                            description = "Where cert.pem and ca.pem go.")
                    Path out)
            throws IOException {
        SigningRequest request = SigningRequest.read(file);
        Identity node = new Identity(new SiteId(name).name(), role);
        Authority.load(authority).enrol(request, node, Objects.requireNonNullElse(hosts, List.of()), authority, out);
        out().printf(
                        "Signed the key with fingerprint %s.%nOnce %s has confirmed that, send it the files in %s.%n",
                        request.fingerprint(), name, out);
    }
}
