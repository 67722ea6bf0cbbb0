package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;

/** What is refused before any process starts. {@code verification/} tests clusters that run. */
class UpCommandTest {
    @TempDir
    private Path scratch;

    @Test
    void givesWorkersOnlyToASiteThatExists() throws IOException {
        Files.writeString(Files.createDirectories(scratch.resolve("data/bank")).resolve("loans.csv"), "key,x\n1,2\n");
        up("--data", scratch.resolve("data"), "--workers", "lender-01=2")
                .failed(Exit.USAGE, "no site lender-01", "bank");
    }

    @Test
    void needsData() {
        up().failed(Exit.USAGE, "--data DATA or --rows N");
    }

    @Test
    void namesASiteThatHasNoFiles() throws IOException {
        Path site = Files.createDirectories(scratch.resolve("data/bank"));
        up("--data", site.getParent()).failed(Exit.FAILED, site.toString(), "<dataset>.parquet");
    }

    @Test
    void leavesSomeoneElsesFilesAlone() throws IOException {
        Path theirs = Files.writeString(
                Files.createDirectories(scratch.resolve("run/nodes")).resolve("notes"), "mine");
        up("--rows", 1000).failed(Exit.FAILED, "in use already");
        assertThat(theirs).hasContent("mine");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            coordinator-1/state/ledger/group/sm/pack-1 | a job's script
            bank/boundary-log-copy/0001.jsonl          | {"seq":2,"kind":"aggregate"}
            bank/marks/store/history.json              | {"tables": [{"dataset": "d", "table": {"hex": "1"}, "source": ""}]}
            bank/marks/store/history.json              | unreadable
            """)
    void keepsAFirstStartThatDidNotFinishIfItWasUsed(String file, String content) throws IOException {
        Path used = write("run/nodes/" + file, content);
        write("run/.unfinished", "");
        up("--data", Files.createDirectories(scratch.resolve("data")))
                .failed(Exit.FAILED, "holds jobs or publications");
        assertThat(used).hasContent(content);
    }

    @Test
    void clearsAFirstStartThatNobodyUsed() throws IOException {
        Path log = write("run/nodes/bank/boundary-log-copy/0001.jsonl", "{\"seq\":1,\"kind\":\"control\"}");
        write("run/.unfinished", "");
        up("--data", Files.createDirectories(scratch.resolve("data"))).failed(Exit.FAILED, "holds no sites");
        assertThat(log).doesNotExist();
    }

    @Test
    void showsTheSchemaThatItDrafts() throws IOException {
        write("data/bank/loans.csv", "home,age\n" + "own,1\n".repeat(50));
        upToTheLaunch().failed(Exit.USAGE, "Drafted a schema for loans", "home: text, coded from 1: own");
    }

    @Test
    void passesOnASchemaThatOnlySkips() throws IOException {
        write("data/bank/loans.csv", "id,home\n" + "7,own\n".repeat(50));
        write("data/loans.schema.json", "{\"skip\": [\"id\"]}");
        upToTheLaunch();
        SchemaFile schema = SchemaFile.in(scratch.resolve("run/nodes/bank/source"), "loans", SchemaFile.NONE);
        assertThat(SourceFiles.open(scratch.resolve("data/bank/loans.csv"), schema)
                        .columns())
                .containsExactly("home");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Loans.schema.json     | {"columns": [{"name": "id", "kind": "number"}]}
            loans.csv.schema.json | {"columns": [{"name": "id", "kind": "number"}]}
            loan.schema.json      | {"skip": ["id"]}
            """)
    void refusesAMisnamedSchemaAboveTheSites(String name, String schema) throws IOException {
        write("data/bank/loans.csv", "id\n7\n");
        write("data/" + name, schema);
        upToTheLaunch().failed(Exit.FAILED, name + ": it would be passed over");
    }

    @Test
    void passesOnAFolderOfPartsAndEachSitesOwnFormat() throws IOException {
        write("data/bank/loans.csv", "key,x\n1,2.5\n");
        write("data/union/loans/year=2024/part-0.csv", "key;x\n2;3,5\n");
        upToTheLaunch().failed(Exit.USAGE, "union/loans with cells separated by ';', a decimal comma");
        Path source = scratch.resolve("run/nodes/union/source");
        SchemaFile schema = SchemaFile.in(source, "loans", SchemaFile.NONE);
        assertThat(schema.format().decimal()).isEqualTo(',');
        assertThat(SourceFiles.open(source.resolve("loans"), schema).columns()).containsExactly("x");
    }

    @ParameterizedTest
    @CsvSource({
        "loans.xml, it would be passed over",
        "Loans.csv, only by case",
        "loans_2024.csv, call their dataset loans"
    })
    void leavesNoSiteOutOfADatasetThatItSeemsToHold(String name, String problem) throws IOException {
        write("data/bank/loans.csv", "id\n7\n");
        write("data/union/labels.csv", "id\n7\n");
        write("data/union/" + name, "id\n7\n");
        upToTheLaunch().failed(Exit.FAILED, name, problem);
    }

    @ParameterizedTest
    @CsvSource({"east.zip", "loans.csv"})
    void leavesOutNoExportThatLiesBesideTheSites(String name) throws IOException {
        write("data/bank/loans.csv", "id\n7\n");
        write("data/" + name, "id\n8\n");
        upToTheLaunch().failed(Exit.FAILED, "data/" + name, "in no site's folder");
    }

    @Test
    void letsOtherFilesLieAboveTheSites() throws IOException {
        write("data/bank/loans.csv", "id\n7\n");
        write("data/loans.bak", "id,x\n7,1\n8,1\n");
        write("data/.download.zip", "");
        write("data/schema.md", "# The columns");
        upToTheLaunch().failed(Exit.USAGE, "nobody");
    }

    /** The folders are prepared, and then the workers of a site that does not exist are refused. */
    private Invocation upToTheLaunch() {
        return up("--data", scratch.resolve("data"), "--workers", "nobody=1");
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(scratch.resolve(name).getParent());
        return Files.writeString(scratch.resolve(name), text);
    }

    private Invocation up(Object... options) {
        return Invocation.of(
                Stream.concat(Stream.of("cluster", "up", "--dir", scratch.resolve("run")), Stream.of(options))
                        .toArray());
    }
}
