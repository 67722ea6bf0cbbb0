package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/** Compares what is made of each {@code .dml} in a folder with the {@code .plan} beside it. {@code -Dplans.update} writes those anew. */
final class ExpectedFiles {
    private ExpectedFiles() {}

    /** @param plan is given the script's name, without its extension, and its text */
    static List<DynamicTest> in(Path folder, BiFunction<String, String, String> plan) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(".dml"))
                    .map(file -> file.replaceFirst("\\.dml$", ""))
                    .sorted()
                    .map(name -> DynamicTest.dynamicTest(name, () -> {
                        String actual = plan.apply(name, Files.readString(folder.resolve(name + ".dml")));
                        // Saves editing the expected plans by hand. Off because every plan then passes. Turn it on
                        // after a deliberate change to the planner, and read the diff. The gain was not measured, and
                        // no journal entry covers it.
                        if (System.getProperty("plans.update") != null) {
                            Files.writeString(folder.resolve(name + ".plan"), actual);
                        }
                        assertThat(actual).isEqualTo(Files.readString(folder.resolve(name + ".plan")));
                    }))
                    .toList();
        }
    }
}
