package org.larkspur.cli.analyst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.protocol.identity.Authority;
import picocli.CommandLine;

class ConnectionOptionsTest {
    @TempDir
    private Path folder;

    private Map<String, String> elsewhere;

    @BeforeEach
    void setUpTheShellForAnotherConsortium() throws IOException {
        Authority.create().issueToSite("bank").save(folder);
        elsewhere = Map.of(
                "LARKSPUR_API", "https://127.0.0.1:1",
                "LARKSPUR_CA", folder.resolve("ca.pem").toString(),
                "LARKSPUR_TOKEN", "usual");
    }

    @Test
    void anOptionWinsOverTheEnvironment() throws IOException {
        assertThat(connect().token()).isEqualTo("usual");
        assertThat(connect("--token", "given").token()).isEqualTo("given");
        assertThatThrownBy(() -> connect("--dir", folder.toString())).hasMessageContaining("there is no cluster in");
    }

    @Test
    void anOptionThatWouldBeIgnoredIsRefused() {
        assertThatThrownBy(() -> connect("--analyst", "analyst-002")).hasMessageContaining("needs --dir");
        Invocation.of("datasets", "--dir", folder, "--api", "https://127.0.0.1:1")
                .failed(Exit.USAGE, "not both");
    }

    private ApiClient connect(String... words) throws IOException {
        return CommandLine.populateCommand(new ConnectionOptions(), words).connect(elsewhere);
    }
}
