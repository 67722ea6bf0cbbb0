package org.larkspur.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
    /** Logs and approvals store lineages, so the bytes must stay as they are. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 113, 120, 121, 1300})
    void itHashesItsPartsInOrderEvenIfAnotherIsBuiltMeanwhile(int length) throws Exception {
        String tag = "x".repeat(length);
        double[] cells = new SplittableRandom(length).doubles(length).toArray();

        Lineage.Builder outer = Lineage.of(tag).add(cells);
        Lineage inner = Lineage.of("inner").add(cells).build();
        Lineage whole = outer.add(inner).build();

        ByteBuffer bytes = ByteBuffer.allocate(1 << 14);
        bytes.putLong(length).put(tag.getBytes(StandardCharsets.UTF_8)).putLong(length);
        Arrays.stream(cells).forEach(bytes.order(ByteOrder.LITTLE_ENDIAN)::putDouble);
        bytes.put(HexFormat.of().parseHex(inner.toString()));
        MessageDigest plain = MessageDigest.getInstance("SHA-256");
        plain.update(bytes.flip());
        assertThat(whole).hasToString(HexFormat.of().formatHex(plain.digest()));
    }
}
