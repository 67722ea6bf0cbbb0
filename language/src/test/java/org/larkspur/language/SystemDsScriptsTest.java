package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.language.SmallConsortium.ARGS;
import static org.larkspur.language.SmallConsortium.CATALOG;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.language.machine.Script;

/** SystemDS's own scripts, read out of its jar, run unchanged. They agree with the pooled run and with our built-ins. */
class SystemDsScriptsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = lmDS(X, y, 0, 0.1)",
                "B = lmDS(X=X, y=y, icpt=1, verbose=FALSE)",
                "B = lmDS(X, y, icpt=2, reg=2)",
                "B = lmCG(X, y, tol=1e-13, maxi=50)",
                "B = lmCG(X, y, icpt=1, reg=0.1, tol=1e-13, maxi=50)",
                "B = lmCG(X, y, icpt=2, reg=2, tol=1e-13, maxi=50)",
                "B = lmCG(X, y, maxi=2)",
                "[S, centre, spread] = scale(X, TRUE, TRUE); B = rbind(t(S) %*% S, centre, spread)",
                "[S, centre, spread] = scale(X, FALSE, TRUE); B = rbind(colSums(S), spread)",
                "[S, B, centre, spread] = pca(X=X, K=3, onlyComponents=TRUE)",
                "[S, B] = pca(X, 9, FALSE, FALSE, TRUE)",
                "[S, V] = pca(X, K=2, scale=FALSE); B = rbind(V, colVars(S))",
                "B = colSums(sigmoid(X)) + sigmoid(0.3)"
            })
    void runOnDistributedData(String call) throws IOException {
        String body = "X = read(\"X\"); y = read(\"y\")\n" + call + "\nwrite(B, $B)\n";
        StringBuilder definitions = new StringBuilder();
        for (String name : List.of("lmCG", "lmDS", "scale", "pca", "sigmoid")) {
            try (InputStream in = getClass().getResourceAsStream("/scripts/builtin/" + name + ".dml")) {
                definitions
                        .append(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                        .append('\n');
            }
        }
        Script theirs = Script.compile(definitions + body);

        Progress.Finished result =
                SmallConsortium.run(theirs.start(ARGS, CATALOG, Rounding.NONE)).result();

        SmallConsortium.assertSameOutputs(result, theirs.runPooled(ARGS, SmallConsortium.DATA::get));
        SmallConsortium.assertSameOutputs(
                SmallConsortium.run(SmallConsortium.start(body)).result(), result);
        Rehearsal atFullSize = theirs.rehearse(ARGS, SmallConsortium.catalog(1_050_000_000));
        SmallConsortium.rehearse(atFullSize);
        assertThat(atFullSize.endedEarly()).isFalse();
    }
}
