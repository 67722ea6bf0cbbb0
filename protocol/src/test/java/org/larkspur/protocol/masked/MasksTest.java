package org.larkspur.protocol.masked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;

class MasksTest {
    private static final SiteId SITE = new SiteId("lender");
    private static final DataVersion VERSION = new DataVersion("v1");
    private static final Lineage OPERAND = Lineage.of("some columns").build();
    private static final Wire.Deal DEAL = Wire.Deal.newBuilder()
            .setPeer("partner")
            .setRows(100)
            .setPeerCols(3)
            .setSeed(Masks.freshSeed())
            .build();

    @Test
    void theDealerAndTheSiteDrawTheSameMasks() {
        assertThat(firstOf(Masks.dealt(DEAL, SITE, VERSION, OPERAND)))
                .isEqualTo(firstOf(Masks.dealt(DEAL, SITE, VERSION, OPERAND)));
    }

    @Test
    void aRepeatedSeedNeverPutsOneMaskOnOtherValues() {
        Stream<Masks> streams = Stream.of(
                Masks.dealt(DEAL, SITE, VERSION, OPERAND),
                Masks.dealt(DEAL, new SiteId("other"), VERSION, OPERAND),
                Masks.dealt(DEAL, SITE, new DataVersion("v2"), OPERAND),
                Masks.dealt(DEAL, SITE, VERSION, Lineage.of("other columns").build()),
                Masks.dealt(DEAL.toBuilder().setFirstRow(1).build(), SITE, VERSION, OPERAND),
                Masks.dealt(DEAL.toBuilder().setRows(101).build(), SITE, VERSION, OPERAND),
                Masks.dealt(DEAL.toBuilder().setPeerCols(4).build(), SITE, VERSION, OPERAND),
                Masks.dealt(DEAL.toBuilder().setSeed(Masks.freshSeed()).build(), SITE, VERSION, OPERAND));
        assertThat(streams.map(MasksTest::firstOf)).doesNotHaveDuplicates();
    }

    @Test
    void aShortSeedIsRefused() {
        assertThatThrownBy(() -> new SharedSeed(Masks.freshSeed(), ByteString.EMPTY))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void theFixedPointRangeIsCheckedBothWays() {
        double scale = Math.scalb(1.0, FixedPoint.exponentFor(3).orElseThrow());
        assertThat(FixedPoint.encode(-3, scale, 0)).isEqualTo(-3L << 58);
        assertThatThrownBy(() -> FixedPoint.encode(8, scale, 0)).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> FixedPoint.encode(Double.NaN, scale, 0)).isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> FixedPoint.decode(BigInteger.ONE.shiftLeft(122), 0, 0))
                .isInstanceOf(ArithmeticException.class);
    }

    private static BigInteger firstOf(Masks masks) {
        RingMatrix cell = new RingMatrix(1, 1);
        masks.fill(cell);
        return cell.get(0, 0);
    }
}
