package org.larkspur.site.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Format 2 took schemas that an import refuses, and its tables must still be had from their files. */
class OldSourceTest {
    @TempDir
    Path folder;

    @Test
    void aNameUnderSkipNeedNotBeInTheFile() throws IOException {
        assertThat(open("key,a\n1,2", "{\"skip\": [\"ssn\"]}").columns()).containsExactly("a");
    }

    @Test
    void levelsMayDifferOnlyBySpaces() throws IOException {
        List<Double> codes = new ArrayList<>();
        open("key,home\n1,rent\n2,lease", """
                {"columns": [{"name": "home", "kind": "text", "levels": ["rent", "rent ", "(other)"]}],
                 "rare": {"home": ["lease"]}}""").sendTo((_, cells, from) -> codes.add(cells[from]));
        assertThat(codes).containsExactly(2.0, 2.0);
    }

    private OldSource open(String text, String schema) throws IOException {
        return OldSource.open(
                Files.writeString(folder.resolve("loans.csv"), text),
                OldSchema.read(Files.writeString(folder.resolve("loans.schema"), schema)),
                OldRules.FORMAT_2);
    }
}
