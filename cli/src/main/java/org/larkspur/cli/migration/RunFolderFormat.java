package org.larkspur.cli.migration;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.larkspur.cli.DefaultPolicy;
import org.larkspur.cli.PrivateFile;
import org.larkspur.site.policy.LibraryConsent;
import org.larkspur.site.policy.SitePolicy;

/**
 * In format 1, which has no file to say so, a site that was given no policy got one with {@code "scripts": ["*"]}. In format 2
 * a {@code "*"} there is always the owner's own word.
 */
public record RunFolderFormat(Path folder) {
    public boolean isCurrent() {
        return Files.exists(file());
    }

    public void markCurrent() throws IOException {
        PrivateFile.replace(file(), "2\n");
    }

    /** A lone "*" that an owner wrote cannot be told from the default's, whatever the other terms, and is replaced too. */
    public static void replaceOldDefault(Path policyFile, boolean rowsAreGenerated, PrintWriter notices)
            throws IOException {
        SitePolicy policy = SitePolicy.read(policyFile);
        if (policy.scripts().equals(SitePolicy.OPEN.scripts())) {
            // A site of the earlier release may still run, and would take a bare "library" for its own, for good.
            policy.withScripts(DefaultPolicy.scripts(LibraryConsent.ENTRY, rowsAreGenerated))
                    .write(policyFile);
            if (!rowsAreGenerated) {
                notices.printf(
                        "%s admitted any script on your own rows. It now admits only the library.%n", policyFile);
            }
        }
    }

    private Path file() {
        return folder.resolve("format");
    }
}
