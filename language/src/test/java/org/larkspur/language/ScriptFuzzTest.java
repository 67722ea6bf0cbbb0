package org.larkspur.language;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.larkspur.language.builtin.Library;

/** A target of {@code bin/fuzz}: any text fails by name and line, or else gives what the pooled run gives. */
public class ScriptFuzzTest {
    public static void fuzzerInitialize(String[] folders) throws IOException {
        List<String> seeds = MutationFuzzTest.seeds();
        for (int seed = 0; seed < seeds.size(); seed++) {
            Files.writeString(Path.of(folders[0], "seed-" + seed), seeds.get(seed));
        }
        Files.write(
                Path.of(folders[1], "dictionary"),
                Stream.concat(
                                Library.STANDARD.names().stream().map(name -> name + "("),
                                MutationFuzzTest.ODDITIES.stream())
                        .filter(word -> word.matches("[\\w.,()-]+"))
                        .map(word -> '"' + word + '"')
                        .toList());
    }

    public static void fuzzerTestOneInput(byte[] bytes) {
        MutationFuzzTest.completes(new String(bytes, StandardCharsets.UTF_8));
    }

    @TestFactory
    Stream<DynamicTest> pastFindings() throws IOException {
        try (Stream<Path> findings = Files.list(Path.of("src/test/resources/fuzz/script"))) {
            return DynamicTest.stream(
                    findings.sorted().toList().stream(),
                    finding -> finding.getFileName().toString(),
                    finding -> fuzzerTestOneInput(Files.readAllBytes(finding)));
        }
    }
}
