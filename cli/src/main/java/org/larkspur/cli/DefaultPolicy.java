package org.larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.larkspur.site.policy.SitePolicy;

/** The policy of a local cluster's site whose owner has given none. It never lets any script meet the owner's rows. */
public final class DefaultPolicy {
    public static final String HOW_TO_ADMIT_MORE =
            "To run a script of your own, approve it with 'larkspur approve' and name the approval under \"scripts\" in a policy."
                    + " 'cluster up --policy FILE' gives every site that policy. See docs/local-cluster.md.";

    private static final String LIBRARY = "library";

    private DefaultPolicy() {}

    public static SitePolicy of(boolean rowsAreGenerated) {
        return SitePolicy.OPEN.withScripts(scripts(LIBRARY, rowsAreGenerated));
    }

    /** @param library the entry that admits it */
    public static Set<String> scripts(String library, boolean rowsAreGenerated) {
        return rowsAreGenerated ? Set.of(library, SitePolicy.ANY_WHILE_GENERATED) : Set.of(library);
    }

    /** Must come before the site is handed any file, so that no job finds the file's rows under the open policy. */
    static void closeBeforePublishing(Path file, PrintWriter notices) throws IOException {
        SitePolicy policy;
        try {
            policy = SitePolicy.read(file);
        } catch (IOException e) {
            throw new IOException(file + " cannot be read, so nothing was published.\n" + e.getMessage(), e);
        }
        Set<String> scripts = new HashSet<>(policy.scripts());
        if (scripts.remove(SitePolicy.ANY_WHILE_GENERATED)) {
            policy.withScripts(scripts).write(file);
            notices.printf(
                    "Took \"%s\" out of %s, since the site is now given your own files. %s%n",
                    SitePolicy.ANY_WHILE_GENERATED, file, HOW_TO_ADMIT_MORE);
        }
    }
}
