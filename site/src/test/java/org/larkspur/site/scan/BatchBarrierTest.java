package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchBarrierTest {
    private final BatchBarrier barrier = new BatchBarrier();

    @Test
    void nobodyWaitsUnlessABatchIsComing() {
        barrier.arrive();
        assertThat(barrier.nanosLeft(0)).isZero();
    }

    @Test
    void theLastToComeLetsAllBoard() {
        barrier.expect(2, 0);
        barrier.arrive();
        assertThat(barrier.nanosLeft(10)).isEqualTo(BatchBarrier.LONGEST_NANOS - 10);
        barrier.arrive();
        assertThat(barrier.nanosLeft(10)).isZero();
    }

    @Test
    void thoseWhoNeverComeAreGivenUpAndNotExpectedWithTheNextBatch() {
        barrier.expect(40, 0);
        assertThat(barrier.nanosLeft(BatchBarrier.LONGEST_NANOS)).isZero();
        barrier.expect(1, BatchBarrier.LONGEST_NANOS);
        barrier.arrive();
        assertThat(barrier.nanosLeft(BatchBarrier.LONGEST_NANOS)).isZero();
    }

    @Test
    void aFurtherBatchDoesNotLengthenTheWait() {
        barrier.expect(5, 0);
        barrier.expect(5, BatchBarrier.LONGEST_NANOS - 1);
        assertThat(barrier.nanosLeft(BatchBarrier.LONGEST_NANOS)).isZero();
    }
}
