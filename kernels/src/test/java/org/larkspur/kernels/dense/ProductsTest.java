package org.larkspur.kernels.dense;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;

class ProductsTest {
    /** A replay finds a script's aggregates by the bits of its values, so those must not depend on what is compiled by then. */
    @Test
    void aProductKeepsItsBitsOnceItIsCompiled() {
        Random random = new Random(1);
        Matrix left = Cellwise.tabulate(64, 67, (_, _) -> random.nextGaussian());
        Matrix right = Cellwise.tabulate(67, 4, (_, _) -> random.nextGaussian());

        assertThat(Stream.generate(() -> Products.times(left, right))
                        .limit(30_000)
                        .distinct()
                        .count())
                .isOne();
    }
}
