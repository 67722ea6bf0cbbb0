package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.Datasets;

/** What stays at the sites on a cluster is borrowers' rows in a pooled run too, whichever function made it. */
class PooledRowsTest {
    private static final Datasets.Pooled WITH_OWN_KEYS = new Datasets.Pooled(name -> new Datasets.Whole(
            SmallConsortium.DATA.get(name),
            SmallConsortium.CATALOG.map(name).schema(),
            Optional.of(name.name()),
            List.of()));

    @ParameterizedTest
    @ValueSource(strings = {"[R, D, V] = svd(X)", "[U, D, R] = svd(t(X))", "R = fold(3, 1, X)"})
    void theyAreNotPairedWithOtherBorrowers(String making) {
        assertThatThrownBy(() -> run(making + "; write(sum(R * read('others')), 'out')"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.KEY_MISMATCH);
    }

    @Test
    void anEmptyCohortOfThemHasNoRows() {
        assertThat(run("[U, D, V] = svd(X); write(nrow(removeEmpty(target=U, margin='rows', select=U[, 1] > 9)), 'n')"))
                .isZero();
    }

    private static double run(String statements) {
        Progress.Finished result =
                Script.compile("X = read('X'); " + statements).runOn(Map.of(), WITH_OWN_KEYS);
        return result.outputs().getFirst().value().get(0, 0);
    }
}
