package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.DictionaryMirror;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.protocol.codec.WorkDecoder;
import org.larkspur.protocol.codec.WorkEncoder;

/** A target of {@code bin/fuzz}: any bytes on a site's link are malformed, or else are served within the rules. */
public class StepFuzzTest {
    private static final SiteId SITE = new SiteId("site");
    private static final int SEEDS = 60;

    private static Examiner fuzzed;

    public static void fuzzerInitialize(String[] folders) throws IOException {
        fuzzed = new Examiner(Path.of(folders[1], "spill"));
        for (int seed = 0; seed < SEEDS; seed++) {
            Files.write(Path.of(folders[0], "seed-" + seed), seed(seed));
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        decode(bytes).ifPresent(work -> fuzzed.examine(work.fragments()));
    }

    private static Optional<Work> decode(byte[] bytes) {
        try {
            Wire.ToSite message = Messages.parse(Wire.ToSite.getDefaultInstance(), ByteString.copyFrom(bytes));
            return Optional.of(new WorkDecoder().decode(message.getStep()));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    private static byte[] seed(int seed) {
        Work work = new Work(Forger.fragmentsOf(GateFuzzTest.seed(seed)), Set.of());
        return new WorkEncoder()
                .encode(Map.of(SITE, work))
                .get(SITE)
                .message(Wire.Step.newBuilder(), new DictionaryMirror())
                .toByteArray();
    }

    @Test
    void seedsWithOneByteChangedBreakNoRule(@TempDir Path spill) {
        Random random = new Random(1);
        List<Verdict> verdicts = new ArrayList<>();
        try (Examiner site = new Examiner(spill)) {
            for (int trial = 0; trial < 5 * SEEDS; trial++) {
                byte[] bytes = seed(trial % SEEDS);
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                decode(bytes).ifPresent(work -> verdicts.addAll(site.examine(work.fragments())));
            }
        }
        assertThat(verdicts).anyMatch(Cleared.class::isInstance);
    }
}
