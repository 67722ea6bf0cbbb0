package org.larkspur.site.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.site.gate.Cleared;

class WarmUpTest {
    /** A refusal would cut the work short, and leave the code cold. */
    @Test
    void everyFragmentRunsToItsEnd(@TempDir Path folder) {
        assertThat(WarmUp.run(folder)).isNotEmpty().hasOnlyElementsOfType(Cleared.class);
    }
}
