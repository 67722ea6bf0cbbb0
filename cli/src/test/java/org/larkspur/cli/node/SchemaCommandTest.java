package org.larkspur.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.ingest.SchemaFile;

class SchemaCommandTest {
    @TempDir
    private Path folder;

    @Test
    void showsItsDraftAndKeepsWhatTheOwnerSkips() throws IOException {
        Path file = Files.writeString(folder.resolve("loans.csv"), "id,home\n" + "7,own\n".repeat(50));
        Files.writeString(folder.resolve("loans.schema.json"), "{\"skip\": [\"id\"]}");
        assertThat(Invocation.of("schema", file).succeeded().out()).contains("home: text, coded from 1: own");
        SchemaFile draft = SchemaFile.in(folder, "loans", SchemaFile.NONE);
        assertThat(draft.skip()).containsExactly("id");
        assertThat(draft.columns()).hasSize(1);
    }

    @Test
    void recordsHowAFolderOfPartsIsWritten() throws IOException {
        Path parts = Files.createDirectory(folder.resolve("loans"));
        Files.writeString(parts.resolve("part-0.csv"), "amount;due\n12,50 EUR;31.01.2024\n");
        assertThat(Invocation.of("schema", parts).succeeded().out())
                .contains(
                        "loans.format.json",
                        "separated by ';', a decimal comma, the day before the month, amount in EUR");
        assertThat(SchemaFile.in(folder, "loans", SchemaFile.NONE).format().decimal())
                .isEqualTo(',');
    }

    @Test
    void pointsOutTheFirstCellThatTheImportWouldRefuse() throws IOException {
        Path file = Files.writeString(folder.resolve("loans.csv"), "amount\n" + "1\n2\n-\n".repeat(60));
        Invocation.of("schema", file).failed(Exit.FAILED, file + ": column 'amount' is not a number in line 4");
    }

    @Test
    void leavesOpenAKindThatOnlyTheOwnerKnows() throws IOException {
        Path file = Files.writeString(folder.resolve("loans.csv"), "opened,age\n" + "45322,31\n".repeat(50));
        Path schema = Files.writeString(folder.resolve("loans.schema.json"), "{\"not_amounts\": [\"age\"]}");
        assertThat(Invocation.of("schema", file).succeeded().out()).contains("The kind of 'opened' is left open");
        assertThat(schema).content().containsOnlyOnce("\"?\"").contains("not_amounts");
    }

    @Test
    void leavesAListOfRareValuesAlone() throws IOException {
        Path file = Files.writeString(folder.resolve("loans.csv"), "home\nown\n");
        Path rare = Files.writeString(folder.resolve("loans.rare.json"), "{\"home\": [\"tent\"]}");
        Invocation.of("schema", file).failed(Exit.FAILED, "move it away first");
        assertThat(rare).content().contains("tent");
    }
}
