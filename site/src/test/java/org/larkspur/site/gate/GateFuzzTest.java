package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

/** A target of {@code bin/fuzz}: whatever fragments a coordinator forges, the site neither fails nor breaks a rule. */
public class GateFuzzTest {
    private static Examiner fuzzed;

    public static void fuzzerInitialize(String[] folders) throws IOException {
        fuzzed = new Examiner(Path.of(folders[1], "spill"));
        for (int seed = 0; seed < 200; seed++) {
            Files.write(Path.of(folders[0], "seed-" + seed), seed(seed));
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        fuzzed.examine(Forger.fragmentsOf(bytes));
    }

    static byte[] seed(int seed) {
        byte[] bytes = new byte[40 + seed];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    @Test
    void seedsAndPastFindingsBreakNoRule(@TempDir Path spill) throws IOException {
        List<Verdict> verdicts = new ArrayList<>();
        try (Examiner site = new Examiner(spill);
                Stream<Path> findings = Files.list(Path.of("src/test/resources/fuzz/gate"))) {
            for (Path finding : findings.toList()) {
                site.examine(Forger.fragmentsOf(Files.readAllBytes(finding)));
            }
            for (int seed = 0; seed < 200; seed++) {
                verdicts.addAll(site.examine(Forger.fragmentsOf(seed(seed))));
            }
        }
        assertThat(verdicts).anyMatch(Cleared.class::isInstance).anyMatch(Verdict.Refused.class::isInstance);
    }
}
