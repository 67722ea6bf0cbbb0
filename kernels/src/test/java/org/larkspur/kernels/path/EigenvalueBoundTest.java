package org.larkspur.kernels.path;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.CoarseBounds;
import org.larkspur.kernels.dense.Cellwise;

class EigenvalueBoundTest {
    /** The other eigenvalues are so close that power iteration stays under 1, so only the factorization can tell. */
    @Test
    void anEstimateThatFallsShortIsRaised() {
        int size = 200;
        Matrix gram = Cellwise.tabulate(size, size, (i, j) -> (i == j ? 0.999 : 0) + 0.002 / size);
        assertThat(EigenvalueBound.of(gram, 0, size)).isEqualTo(CoarseBounds.above(1.001));
        assertThat(EigenvalueBound.of(gram, 0.1, size)).isEqualTo(CoarseBounds.above(1.101));
    }
}
