package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.larkspur.language.builtin.Library;
import org.larkspur.language.builtin.Unimplemented;

class LanguageGuideTest {
    @Test
    void theGuideListsEveryFunction() throws IOException {
        String guide = Files.readString(Path.of("../docs/language.md"));
        assertThat(Library.STANDARD.names().stream()
                        .filter(name -> name.matches("[\\w.]+"))
                        .filter(name ->
                                Library.STANDARD.find(name).orElseThrow().results() != Unimplemented.ANY_RESULTS)
                        .filter(name -> !guide.contains("`" + name + "`")))
                .isEmpty();
    }
}
