package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MusterTest {
    private final Muster muster = new Muster();

    @Test
    void nobodyWaitsUnlessAConvoyIsComing() {
        muster.arrive();
        assertThat(muster.nanosLeft(0)).isZero();
    }

    @Test
    void theLastToComeLetsAllBoard() {
        muster.expect(2, 0);
        muster.arrive();
        assertThat(muster.nanosLeft(10)).isEqualTo(Muster.LONGEST_NANOS - 10);
        muster.arrive();
        assertThat(muster.nanosLeft(10)).isZero();
    }

    @Test
    void thoseWhoNeverComeAreGivenUpAndNotExpectedWithTheNextConvoy() {
        muster.expect(40, 0);
        assertThat(muster.nanosLeft(Muster.LONGEST_NANOS)).isZero();
        muster.expect(1, Muster.LONGEST_NANOS);
        muster.arrive();
        assertThat(muster.nanosLeft(Muster.LONGEST_NANOS)).isZero();
    }

    @Test
    void aFurtherConvoyDoesNotLengthenTheWait() {
        muster.expect(5, 0);
        muster.expect(5, Muster.LONGEST_NANOS - 1);
        assertThat(muster.nanosLeft(Muster.LONGEST_NANOS)).isZero();
    }
}
