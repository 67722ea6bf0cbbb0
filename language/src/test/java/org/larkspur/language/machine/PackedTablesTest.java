package org.larkspur.language.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.library.Model;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.language.Progress;

class PackedTablesTest {
    private static final Matrix PACKED = new Matrix(2, 5, new double[] {7, 0, 0, 0, 0, 0, 0, 1, 2, 3});

    /** Has "packed(" if the table is, the name, and " + k" if a fold's number follows it. */
    private static final Pattern WRITE = Pattern.compile("\\bwrite\\((packed\\()?.*, \"([\\w ]+)\"( \\+ k)?\\)");

    @Test
    void theUpperHalfGetsItsFiguresBackAndTheLowerIsNamed() {
        Progress.Output shown = restored("moments");
        assertThat(shown.value().values())
                .containsExactly(7, 0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0, 1, 2, 3);
        assertThat(shown.names().rows()).containsExactly("", "(not finite)");
    }

    @Test
    void onlyWhatTheLibraryPacksIsRestoredAndNoModel() {
        List<MatchResult> writes = WRITE.matcher(String.join("\n", Procedures.TEXTS.values()))
                .results()
                .toList();
        assertThat(writes).hasSizeGreaterThan(30).allSatisfy(write -> {
            String name = write.group(2) + (write.group(3) == null ? "" : "1");
            assertThat(!restored(name).value().equals(PACKED))
                    .as(name)
                    .isEqualTo(write.group(1) != null && !name.startsWith(Model.OUTPUTS));
        });
    }

    @Test
    void anotherScriptMayUseTheSameNames() {
        Progress.Finished run = Script.compile("write(seq(0, 1), 'means')").runPooled(Map.of(), _ -> null);
        assertThat(run.outputs().getFirst().value()).isEqualTo(Matrix.column(0, 1));
    }

    private static Progress.Output restored(String name) {
        return PackedTables.restored(new Progress.Output(name, PACKED, AxisNames.NONE, 1));
    }
}
