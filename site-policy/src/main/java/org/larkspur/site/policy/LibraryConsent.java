package org.larkspur.site.policy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.protocol.disk.Durable;

/**
 * Which version of the library the owner has agreed to. A policy's {@code "library@VERSION"} says so. A bare {@code "library"}
 * means the last version that this site admitted, so an upgrade does not bring in other scripts unasked.
 *
 * @param markDir where the site remembers that. Empty for a tool that only reads the policy
 */
public record LibraryConsent(Optional<Path> markDir) {
    private static final String BARE = "library";

    /** The entry that admits the library that is installed. */
    public static final String ENTRY = BARE + "@" + Procedures.VERSION;

    public static final String NEEDED_WARNING =
            "the library has changed, and its jobs are refused. Read it with 'larkspur library', and put \"" + ENTRY
                    + "\" in \"scripts\"";

    static boolean concerns(String entry) {
        return entry.equals(BARE) || entry.startsWith(BARE + "@");
    }

    /** Whether the policy names the library, but only in versions that are not installed. */
    public boolean isNeededFor(SitePolicy policy) throws IOException {
        return policy.needsApprovals()
                && policy.scripts().stream().anyMatch(LibraryConsent::concerns)
                && !policy.scripts().contains(ENTRY)
                && !(policy.scripts().contains(BARE)
                        && remembered().orElse(ENTRY).equals(ENTRY));
    }

    /** Whether the entry admits the installed library, which is then remembered. */
    boolean covers(String entry) throws IOException {
        Optional<String> last = remembered();
        boolean covers = ENTRY.equals(entry.equals(BARE) ? last.orElse(ENTRY) : entry);
        if (covers && markDir.isPresent() && !last.equals(Optional.of(ENTRY))) {
            Durable.write(Durable.createFolder(markDir.get()).resolve(BARE), ENTRY.getBytes(StandardCharsets.UTF_8));
        }
        return covers;
    }

    private Optional<String> remembered() throws IOException {
        Optional<Path> file = markDir.map(folder -> folder.resolve(BARE)).filter(Files::exists);
        return file.isPresent()
                ? Optional.of(Files.readString(file.get(), StandardCharsets.ISO_8859_1))
                : Optional.empty();
    }
}
