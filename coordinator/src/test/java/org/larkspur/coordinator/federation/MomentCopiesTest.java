package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.MomentTables;

class MomentCopiesTest {
    private static final SiteId SITE = new SiteId("lender-01");

    /** Room for two of the tables below. */
    private final MomentCopies copies = new MomentCopies(200_000);

    @Test
    void noSiteCanConfirmWhatOnlyAnotherHasSent() {
        MomentTable kept = copies.keep(SITE, table(1)).copy().orElseThrow();
        assertThat(copies.keep(SITE, table(1)).copy()).containsSame(kept);
        assertThat(copies.confirmed(SITE, MomentTables.digest(table(1))).copy()).containsSame(kept);
        assertThat(copies.confirmed(new SiteId("lender-02"), MomentTables.digest(table(1)))
                        .copy())
                .isEmpty();
    }

    @Test
    void theCopyThatWasUsedLeastRecentlyMakesRoom() {
        Stream.of(1, 2, 1, 3).forEach(value -> copies.keep(SITE, table(value)));
        assertThat(Stream.of(1, 2, 3)
                        .map(value -> copies.confirmed(SITE, MomentTables.digest(table(value)))
                                .copy()
                                .isPresent()))
                .containsExactly(true, false, true);
    }

    private static ByteString table(double value) {
        Matrix pivot = Matrix.filled(1, 99, 0);
        return MomentTables.encode(new MomentTable(pivot, pivot, Matrix.filled(100, 100, value)))
                .toByteString();
    }
}
