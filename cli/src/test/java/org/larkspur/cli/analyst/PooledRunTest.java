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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    void aPolicysLinksGiveALeftJoinOnTheBorrowers() throws IOException {
        write("data/a/loans.csv", "key,borrower,x\n3,bo,1\n1,al,2\n");
        write("data/b/loans.csv", "key,borrower,x\n20,cy,3\n40,al,4\n");
        write("data/c/bureau.csv", "borrower,score\ndi,500\nal,600\nbo,700\n");
        Path policy = write("policy.json", """
                {"threshold": 50, "analysts": [], "datasets": [], "scripts": [], "masked_joins_with": [], "links": {"bureau": "loans"}}
                """);
        String join =
                "Z = read('bureau'); write(cbind(read('loans'), replace(target=Z[, 'score'], pattern=NaN, replacement=-1), Z[, 'found']), 'j')";

        run(join, "--policy", policy.toString()).succeeded();
        assertThat(scratch.resolve("out/j.csv"))
                .hasContent("2.0,600.0,1.0\n1.0,700.0,1.0\n3.0,-1.0,0.0\n4.0,600.0,1.0");

        run(join, "--policy", policy.toString(), "--without", "a").succeeded();
        assertThat(scratch.resolve("out/j.csv")).hasContent("3.0,-1.0,0.0\n4.0,600.0,1.0");
    }

    @Test
    void aGeneratedBookWithRealKeysHasRepeatsMissesAndStrangers() throws IOException {
        Path book = scratch.resolve("book");
        Invocation.of("generate", "--rows", "2000", "--keys", "real", "--csv", "--out", book)
                .succeeded();
        Path script = write(
                "s.dml",
                "Z = read('bureau'); write(cbind(nrow(Z), mean(Z[, 'found']), sum(read('defaults') * 0 + Z[, 'found'])), 'n')");

        Invocation.of("run", "--pooled", book, "--policy", "../examples/linked/policy.json", "--out", scratch, script)
                .succeeded();

        String[] found = Files.readString(scratch.resolve("n.csv")).split(",", -1);
        assertThat(found[0]).isEqualTo("2000.0");
        assertThat(Double.parseDouble(found[1])).isBetween(0.82, 0.88);
        List<String> borrowers = Files.readAllLines(book.resolve("lender-01/loans.csv")).stream()
                .map(line -> line.split(",", 3)[1])
                .toList();
        assertThat(borrowers.stream().distinct().count()).isBetween(420L, borrowers.size() - 40L);
        assertThat(Files.readAllLines(book.resolve("partner-1/bureau.csv"))).hasSizeGreaterThan(2000);
    }

    @Test
    void printsWhatTheScriptPrintsAndNothingElse() throws IOException {
        assertThat(run("print($word + ($n + 1))", "word=\"7\"", "n=2")
                        .succeeded()
                        .out())
                .isEqualTo("73\n");
    }

    @Test
    void aWholeArgumentThatADoubleCannotHoldIsRefusedHoweverManyItsDigits() throws IOException {
        run("print($id)", "id=9007199254740993").failed(Exit.BAD_SCRIPT, "whole number");
        run("print($id)", "id=1234567890123456789").failed(Exit.BAD_SCRIPT, "whole number");
        run("print($id)", "id=18446744073709551617").failed(Exit.BAD_SCRIPT, "whole number");
        run("print($id)", "id=18446744073709551616").succeeded();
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

    @Test
    void rowsGoSiteBySiteWhereKeysInterleave() throws IOException {
        write("data/a/mixed.csv", "key,x\n900,4\n3,3\n");
        write("data/b/mixed.csv", "key,x\n10,2\n2,1\n");
        run(COPY, "X=mixed", "by=1", "B=b").succeeded();
        assertThat(scratch.resolve("out/b.csv")).hasContent("1.0\n2.0\n3.0\n4.0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(X * Y)",
                "sum(t(X) %*% Y)",
                "sum(cbind(X %*% matrix(1, 2, 1), rowSums(Y)))",
                "sum(t(X[, 1]) - t(Y))",
                "sum(removeEmpty(target=X, margin='rows', select=Y > 1))",
                "sum(table(X[, 1], Y))",
                "sum(t(X) %*% diag(Y) %*% X)"
            })
    void rowsArePairedOnlyByTheirKeys(String value) throws IOException {
        String script = "X = read('loans'); Y = read($Y); print(" + value + ")";
        write("data/bureau/same.csv", "key,z\n90,3\n4,1\n70,2\n");
        write("data/bureau/others.csv", "key,z\n91,3\n4,1\n70,2\n");
        write("data/bureau/keyless.csv", "z\n1\n2\n3\n");
        run(script, "Y=same").succeeded();
        run(script, "Y=others").failed(Exit.REFUSED, "KEY_MISMATCH", "do not have the same keys");
        run(script, "Y=keyless").failed(Exit.REFUSED, "KEY_MISMATCH", "no column 'key'");
    }

    @Test
    void aggregatesOfDatasetsWithOtherKeysMayMeet() throws IOException {
        write("data/bureau/others.csv", "key,u,v,w\n1,1,0,0\n2,0,2,0\n3,0,0,3\n");
        String script = """
                X = read('loans')[, 1]; Y = read('others')
                b = solve(t(Y) %*% Y, t(colSums(Y)))
                print(sum(cbind(X, X * 0, X * 0) %*% b) + sum(X - mean(Y[, 3])) + nrow(rbind(X, Y[, 1])))""";
        assertThat(run(script).succeeded().out()).isEqualTo("21.0\n");
    }

    @Test
    void anEmptyCohortHasNoRows() throws IOException {
        String script = """
                X = read('loans')
                none = removeEmpty(target=X, margin='rows', select=X[, 1] > 9)
                print(nrow(none))
                print(sum(table(none[, 1], none[, 2], 2, 2)))
                print(nrow(removeEmpty(target=matrix(0, 3, 2), margin='rows')))""";
        assertThat(run(script).succeeded().out()).isEqualTo("0\n0.0\n1\n");
    }

    @Test
    void theSignsOfTransposedRowsSingularVectorsAreThoseOfTheSites() throws IOException {
        write("data/bureau/wide.csv", "key,u,v\n1,-5,-1\n2,1,-2\n3,-1,1\n");
        String script = "X = read('wide'); [U, D, V] = svd(X); [A, E, B] = svd(t(X)); print(max(abs(A - V)) < 1e-9)";
        assertThat(run(script).succeeded().out()).isEqualTo("TRUE\n");
    }

    @Test
    void aDraftedSchemaIsShown() throws IOException {
        write("data/a/homes.csv", "home,age\n" + "own,1\n".repeat(50));
        assertThat(run("print(ncol(read('homes')))").succeeded().err()).contains("home: text, coded from 1: own");
    }

    @Test
    void aColumnUnderSkipIsLeftOut() throws IOException {
        write("data/a/homes.csv", "home,id\n" + "own,1\n".repeat(50));
        write("data/homes.schema.json", "{\"skip\": [\"id\"]}");
        assertThat(run("print(ncol(read('homes')))").succeeded().out()).isEqualTo("1\n");
        write("data/homes.schema.json", "{\"skip\": [\"ID\"]}");
        run("print(ncol(read('homes')))").failed(Exit.FAILED, "column 'ID' under 'skip'");
    }

    /** A constant column has no correlation. */
    @Test
    void aFigureThatTheLibraryDoesNotHaveIsNoZero() throws IOException {
        write("data/a/homes.csv", "age,price\n" + "1,5\n2,5\n".repeat(30));
        Path out = scratch.resolve("out");
        Invocation.of(
                        "run",
                        "--pooled",
                        scratch.resolve("data"),
                        "--out",
                        out,
                        "library:correlation",
                        "data=homes",
                        "columns=age, price")
                .succeeded();
        String firstRow = Files.readAllLines(out.resolve("correlations.csv")).getFirst();
        assertThat(Double.parseDouble(firstRow.split(",", -1)[1])).isNaN();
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
