package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.migration.RunFolderFormat;
import org.larkspur.site.policy.LibraryConsent;
import org.larkspur.site.policy.SitePolicy;

class OldDefaultPolicyTest {
    @Test
    void anEditOfAnotherTermDoesNotMakeItTheOwnersWord(@TempDir Path site) throws IOException {
        Path file = site.resolve("policy.json");
        SitePolicy.OPEN.raisedTo(100).write(file);

        RunFolderFormat.replaceOldDefault(file, false, new PrintWriter(Writer.nullWriter()));

        assertThat(SitePolicy.read(file).needsApprovals()).isTrue();
        assertThat(SitePolicy.read(file).threshold()).isEqualTo(100);
    }

    @Test
    void itsReplacementAdmitsThisLibraryThoughAnOldSiteHasNotedItsOwn(@TempDir Path site) throws IOException {
        Path file = site.resolve("policy.json");
        SitePolicy.OPEN.write(file);

        RunFolderFormat.replaceOldDefault(file, false, new PrintWriter(Writer.nullWriter()));
        Files.writeString(site.resolve("library"), "library@earlier");

        SitePolicy policy = SitePolicy.read(file);
        assertThat(policy.needsApprovals()).isTrue();
        assertThat(new LibraryConsent(Optional.of(site)).isNeededFor(policy)).isFalse();
    }
}
