package org.larkspur.cli.analyst;

import java.util.Optional;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.cli.Subcommand;
import org.larkspur.site.policy.LibraryConsent;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "library",
        description = "Lists the library's procedures, or prints one as the sites see it.",
        footer = {"  larkspur library", "  larkspur library ridge_cg"})
public final class LibraryCommand extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "NAME", description = "The procedure to print.")
    private Optional<String> name = Optional.empty();

    @Override
    protected void run() {
        if (name.isPresent()) {
            out().print(Procedures.expand(Procedures.PREFIX + name.get()));
            out().flush();
            return;
        }
        Procedures.TEXTS.forEach((procedure, text) -> out().printf(
                        "%-18s%s%n",
                        procedure, text.lines().findFirst().orElseThrow().replaceFirst("# ", "")));
        out().printf(
                        "%nA site's owner admits them all with \"%s\" under \"scripts\" in the policy.%n",
                        LibraryConsent.ENTRY);
    }
}
