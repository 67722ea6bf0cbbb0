package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.parquet;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;

/** Whatever looks like data is read or refused. */
class PartsTest {
    private static final String TABLE = lines("a|b", 30, i -> i + "|1");

    @TempDir
    Path folder;

    @Test
    void partsAreReadInOrderAndTheirRowsNumberedOn() throws Exception {
        write(folder.resolve("loans.csv/part-0.csv"), "a;b\n1;2\n");
        write(folder.resolve("loans.csv/part-1.csv"), "");
        write(folder.resolve("loans.csv/part-2.csv"), "b;a\n4;3\n");
        parquet(folder.resolve("loans.csv/part-3"), "SELECT 5 a, 6 b", "");
        write(folder.resolve("loans.csv/_SUCCESS"), "");
        write(folder.resolve("loans.csv/.part-0.csv.crc"), "crc");
        assertThat(Export.in(folder).rows().values())
                .containsExactly(List.of(1.0, 2.0), List.of(3.0, 4.0), List.of(5.0, 6.0));
    }

    @Test
    void whatAWarehousePutsBesideItsPartsChangesNothing() throws IOException {
        write(folder.resolve("loans/2024/data_0_0_1.txt"), "a|b\n1|2\n");
        write(folder.resolve("loans/2024/data_0_0_10.txt"), "a|b\n3|4\n");
        write(folder.resolve("loans/_NULL_/data_0_0_2.txt"), "a|b\n5|6\n");
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("loans/2024/data_0_0_0.csv.gz"))).close();
        for (String name : List.of("manifest", "README.txt", "SHA256SUMS", "2024/data_0_0_1.txt.md5")) {
            write(folder.resolve("loans").resolve(name), "0123abcd\n");
        }
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 3.0, 5.0);
    }

    @Test
    void aPartitionsPointIsNotTakenForAMarkOfThousands() throws IOException {
        write(folder.resolve("loans/rate=1.125/part-0.csv"), "key;amount\n1;10,5\n2;20,25\n");

        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContaining("either decimals or thousands");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "null", "nan", "NaN", "NaT", "%3CNA%3E", "%5CN", "__NULL__", "_NULL_", ""})
    void aPartitionOfNullsIsAGapInEveryKindOfColumn(String mark) throws Exception {
        String rows = "SELECT range AS key, 1 a FROM range(%d, %d)";
        parquet(folder.resolve("loans/region=NA/term=36/day=2024-01-31/part-0.parquet"), rows.formatted(0, 60), "");
        parquet(
                folder.resolve("loans/region=@/term=@/day=@/part-0.parquet".replace("@", mark)),
                rows.formatted(60, 120),
                "");
        parquet(folder.resolve("loans/region=WE/term=60/day=2024-01-31/part-0.parquet"), rows.formatted(120, 180), "");
        Export export = Export.drafted(folder);
        assertThat(export.columns().get(1).levels()).containsExactly("NA", "WE");
        assertThat(export.rows())
                .containsEntry(0L, List.of(1.0, 1.0, 36.0, 19753.0))
                .containsEntry(60L, List.of(1.0, Double.NaN, Double.NaN, Double.NaN));
    }

    @Test
    void unlessTheSchemaHasItsNameAsALevel() throws Exception {
        parquet(folder.resolve("loans/region=nan/part-0.parquet"), "SELECT 1 a", "");
        write(folder.resolve("loans.schema.json"), """
                {"columns": [{"name": "a", "kind": "number"}, {"name": "region", "kind": "text", "levels": ["nan"]}]}""");
        assertThat(Export.in(folder).column(1)).containsExactly(1.0);
    }

    @Test
    void aPartitionIsAColumnUnlessAnotherSiteLacksIt() throws Exception {
        Path parts = parquet(
                folder.resolve("loans"),
                "SELECT range AS key, 1 a, ['A+ / B', NULL][range % 2 + 1] grade FROM range(120)",
                ", PARTITION_BY grade");
        Export alone = Export.drafted(folder);
        assertThat(alone.columns().getLast().levels()).containsExactly("A+ / B");
        assertThat(alone.rows())
                .hasSize(120)
                .containsEntry(0L, List.of(1.0, 1.0))
                .containsEntry(1L, List.of(1.0, Double.NaN));

        Map<Path, SchemaFile> drafts =
                SchemaDraft.of(List.of(parts, write(folder.resolve("b.csv"), "key,a\n1,2\n")), 50);
        assertThat(Export.of(parts, drafts.get(parts)).columns()).containsExactly(Column.number("a"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            part-1.csv          | part-1.csv: it does not have the columns of part-0.csv
            part-1.orc          | part-1.orc: it would be passed over
            _part-1.csv         | _part-1.csv: it would be passed over
            backup/part-0.csv   | backup/part-0.csv: by its folder's name it is a copy
            2023/part-0.csv     | lie at different depths
            _delta_log/0.json   | not all its files may be current
            _temporary/0/part-1 | has not finished
            """)
    void aFolderIsReadWholeOrNotAtAll(String name, String problem) throws IOException {
        write(folder.resolve("loans/part-0.csv"), "a,c\n1,2\n");
        write(folder.resolve("loans").resolve(name), TABLE);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining(problem);
    }

    @Test
    void aTextFileIsADatasetIfItHoldsATable() throws IOException {
        write(folder.resolve("loans.txt"), TABLE);
        write(folder.resolve("README.txt"), "Dear all,\nthe loans, as agreed.\nThey are as of March.\nRegards,\nAnn\n");
        write(folder.resolve("notes.txt"), "Dear all, the loans.\nAs agreed, no names.\nRegards, Ann\n");
        write(folder.resolve("docs/notes.md"), "| column | meaning |\n".repeat(9));
        write(folder.resolve("export.json"), "{\"columns\": [\n" + "{\"a\": 1, \"b\": 2},\n".repeat(9) + "{}]}");
        assertThat(SourceFiles.in(folder)).containsOnlyKeys(new DatasetName("loans"));
        assertThat(Export.in(folder).rows()).hasSize(30);
    }

    @ParameterizedTest
    @CsvSource({
        "labels.dat, labels.dat",
        "labels, labels",
        "licensed.dat, licensed.dat",
        "copy/loans.csv, copy",
        "labels_old/part-0.csv, labels_old",
        "raw/tape_2024.csv, raw",
        "export/labels/part-0.csv, export",
        "2023/loans_2023.csv, 2023",
        "q4/labels.csv, q4"
    })
    void aTableUnderAnyOtherNameIsRefused(String file, String named) throws IOException {
        write(folder.resolve("loans.csv"), TABLE);
        write(folder.resolve(file), TABLE);
        assertThatThrownBy(() -> SourceFiles.in(folder)).hasMessageContaining(named + ": it would be passed over");
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup/loans.csv", "Archive/2023-12.csv", "loans_old/part-0.csv", "loans.bak"})
    void aBackupIsNeitherPublishedNorRefused(String file) throws IOException {
        write(folder.resolve("loans.csv"), TABLE);
        write(folder.resolve(file), TABLE);
        assertThat(SourceFiles.in(folder)).containsOnlyKeys(new DatasetName("loans"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-00000-c000.csv", "loans-000000000000.csv", "data_0_0_0.csv", "loans0000_part_00.csv"})
    void aPartOutsideItsFolderIsNoDataset(String file) throws IOException {
        write(folder.resolve(file), TABLE);
        assertThatThrownBy(() -> SourceFiles.in(folder)).hasMessageContaining("Put the parts in a folder");
        Files.move(
                folder.resolve(file),
                Files.createDirectory(folder.resolve("loans")).resolve(file));
        assertThat(Export.in(folder).rows()).hasSize(30);
    }
}
