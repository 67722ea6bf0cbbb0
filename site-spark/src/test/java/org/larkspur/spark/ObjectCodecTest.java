package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.spark.wire.ObjectCodec;

class ObjectCodecTest {
    @Test
    void aCopyHasTheSameBitsAndSoTheSameName() {
        long bits = 0xfff8_0000_0000_1234L;
        Matrix sent = Matrix.row(Double.longBitsToDouble(bits), -0.0);

        Matrix copy = ObjectCodec.unpack(ObjectCodec.pack(sent), Matrix.class);

        assertThat(Double.doubleToRawLongBits(copy.get(0, 0))).isEqualTo(bits);
        assertThat(copy.lineage()).isEqualTo(sent.lineage());
    }
}
