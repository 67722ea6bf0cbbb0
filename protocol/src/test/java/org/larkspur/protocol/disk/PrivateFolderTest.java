package org.larkspur.protocol.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class PrivateFolderTest {
    @TempDir
    Path folder;

    @Test
    void aLinkIsFollowedToTheFolderThatHoldsTheFiles() throws IOException {
        Path disk = withMode("disk", 0755);

        PrivateFolder.forOwner(Files.createSymbolicLink(folder.resolve("state"), disk));

        assertThat(modeOf(disk)).isEqualTo(0700);
    }

    @Test
    void nothingIsGrantedThatTheOperatorWithheld() throws IOException {
        assertThat(modeOf(PrivateFolder.forOwnerAndGroup(withMode("log", 0500))))
                .isEqualTo(0500);
    }

    @Test
    void aNewTmpfsIsClosedButNeverAFolderOfTheSystem() throws IOException {
        assertThat(modeOf(PrivateFolder.forOwner(withMode("mounted", 01777)))).isEqualTo(01700);
        assertThat(PrivateFolder.isForAllUsers(Path.of("/dev/.."))).isTrue();
    }

    /** Not even root may change the mode of this one. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFolderThatCannotBeClosedWillDoForALogButNotForData() throws IOException {
        Path open = Path.of("/proc/self");

        assertThat(PrivateFolder.forOwnerAndGroup(open)).isEqualTo(open);
        assertThatThrownBy(() -> PrivateFolder.forOwner(open)).hasMessageContaining("every user can enter");
    }

    private Path withMode(String name, int mode) throws IOException {
        return Files.setAttribute(Files.createDirectory(folder.resolve(name)), "unix:mode", mode);
    }

    private static int modeOf(Path folder) throws IOException {
        return (int) Files.getAttribute(folder, "unix:mode") & 07777;
    }
}
