package org.larkspur.cli.analyst;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.cli.Json;

class PooledRunTest {
    private static final String COPY = "write(read($X) * $by, $B)";

    @TempDir
    private Path scratch;

    @BeforeEach
    void layOutTwoSites() throws IOException {
        write("data/a/loans.csv", "x,key,y\n5,90,6\n3,70,0.1\n");
        write("data/b/loans.csv", "x,key,y\n1,4,2\n");
    }

    @Test
    void poolsRowsInKeyOrderAndSavesExactValues() throws IOException {
        run(COPY, "X=loans", "by=3", "B=beta").succeeded();
        assertThat(scratch.resolve("out/beta.csv")).hasContent("3.0,6.0\n9.0,0.30000000000000004\n15.0,18.0");
    }

    @Test
    void printsWhatTheScriptPrintsAndNothingElse() throws IOException {
        assertThat(run("print($word + ($n + 1))", "word=\"7\"", "n=2")
                        .succeeded()
                        .out())
                .isEqualTo("73\n");
    }

    @Test
    void anOutputsNameCannotChooseItsFolder() throws IOException {
        run(COPY, "X=loans", "by=1", "B=../escaped").succeeded();
        assertThat(scratch.resolve("escaped.csv")).doesNotExist();
    }

    @Test
    void outputsWhoseNamesGiveOneFileDoNotOverwriteEachOther() throws IOException {
        run("write(1, $A)\nwrite(2, $B)", "A=fit/b", "B=fit_b.csv").succeeded();
        assertThat(scratch.resolve("out/fit_b.csv")).hasContent("1.0");
        assertThat(scratch.resolve("out/fit_b-2.csv")).hasContent("2.0");
    }

    @Test
    void aWrongScriptIsReportedAtItsLine() throws IOException {
        Invocation run = run("x = 1\ny = z + 1", "--json");
        run.failed(Exit.BAD_SCRIPT, "SCRIPT_ERROR at line 2");
        assertThat(Json.MAPPER.readTree(run.out()).path("error").path("line").asInt())
                .isEqualTo(2);
    }

    @Test
    void anUnknownDatasetListsTheKnownOnes() throws IOException {
        run(COPY, "X=lons", "by=1", "B=b").failed(Exit.BAD_SCRIPT, "lons", "loans");
    }

    @Test
    void aBadFileIsNamed() throws IOException {
        write("data/b/loans.csv", "x,key,y\n1,4\n");
        run(COPY, "X=loans", "by=1", "B=b").failed(Exit.FAILED, "b/loans.csv", "column 'y'");
    }

    @Test
    void aFileIsReadAsItsSiteWouldReadIt() throws IOException {
        write("data/b/loans.csv", "x,key,y\nNA,4,true\n");

        run(COPY, "X=loans", "by=1", "B=b").succeeded();

        assertThat(scratch.resolve("out/b.csv")).content().startsWith("NaN,1.0\n");
    }

    @Test
    void sitesThatDisagreeOnTheColumnsAreRefused() throws IOException {
        write("data/b/loans.csv", "z,key,x\n1,4,2\n");

        run(COPY, "X=loans", "by=1", "B=b").failed(Exit.FAILED, "b/loans.csv", "does not have the columns");
    }

    @Test
    void aKeyThatOneSiteHoldsTwiceIsRefused() throws IOException {
        write("data/b/loans.csv", "x,key,y\n1,70,2\n3,70,4\n");
        run(COPY, "X=loans", "by=1", "B=b").failed(Exit.FAILED, "a key occurs twice");
    }

    private Invocation run(String script, String... arguments) throws IOException {
        List<Object> words = new ArrayList<>(List.of(
                "run", "--pooled", scratch.resolve("data"), "--out", scratch.resolve("out"), write("s.dml", script)));
        words.addAll(List.of(arguments));
        return Invocation.of(words.toArray());
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(scratch.resolve(name).getParent());
        return Files.writeString(scratch.resolve(name), text);
    }
}
