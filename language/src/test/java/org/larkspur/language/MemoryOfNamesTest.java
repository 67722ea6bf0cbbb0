package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** The names of rows and columns take memory as cells do. */
class MemoryOfNamesTest {
    /** Makes {@code s} a string of 512 KiB, and {@code named} a column of six cells that have names. */
    private static final String START = """
            s = "aaaaaaaaaaaaaaaa"; for (i in 1:15) s = s + s
            named = t(colSums(read("X")))
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            write(matrix(1, 3, 1), "o", rownames = list(s, s, s))                              | the names of the outputs
            for (i in 1:3) write(matrix(1, 1, 1), "o" + i, colnames = list(s))                 | the names of the outputs
            for (i in 1:16) named = rbind(named, named); write(named, "o")                     | the names of the outputs
            for (i in 1:21) named = rbind(named, named); print(nrow(named))                    | 256 MiB
            for (i in 1:17) named = rbind(named, named); a = list(); for (i in 1:9) a = append(a, rbind(named, named)); print(length(a)) | 256 MiB
            """)
    void namesCountAgainstTheLimits(String script, String message) {
        assertThatThrownBy(() -> SmallConsortium.run(SmallConsortium.start(START + script)))
                .isInstanceOfSatisfying(
                        LarkspurException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED))
                .hasMessageContaining(message);
    }

    @Test
    void namesThatAreWrittenOverNeedNoRoomInTheResult() {
        String script = "for (i in 1:5) write(matrix(i, 2, 1), 'o', rownames = list(s, 'b'))";

        Progress.Finished result =
                SmallConsortium.run(SmallConsortium.start(START + script)).result();

        assertThat(result.outputs().getFirst().names().rows()).hasSize(2).endsWith("b");
    }
}
