package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TightDiskTest {
    @Test
    void aDiskOnWhichACoordinatorRunsHasRoomForTheSnapshotThatItsShortLogCallsFor() {
        assertThat(SnapshotCopy.SLACK_BYTES)
                .isLessThanOrEqualTo(LedgerFolder.LEAST_ROOM_BYTES)
                .isLessThan(LogCutter.LEAST_ROOM_BYTES);
    }
}
