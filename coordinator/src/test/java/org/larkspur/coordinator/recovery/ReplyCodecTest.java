package org.larkspur.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;

class ReplyCodecTest {
    @Test
    void aProductKeepsTheErrorsThatRepeatedTermsWouldHave() {
        Combined.Summed product = new Combined.Summed(
                new Total(Matrix.scalar(1e-12), new double[] {100}),
                Optional.of(Matrix.scalar(3200)),
                Optional.of(Matrix.scalar(1e-20)));

        Combined stored = ReplyCodec.decode(
                        ReplyCodec.encode(Lineage.of("product").build(), product))
                .orElseThrow();

        assertThat(((Combined.Summed) stored).magnitudesIfRepeated()).isEqualTo(product.magnitudesIfRepeated());
        assertThat(((Combined.Summed) stored).variances()).isEqualTo(product.variances());
    }
}
