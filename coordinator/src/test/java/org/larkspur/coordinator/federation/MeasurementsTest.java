package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.protocol.Wire;

class MeasurementsTest {
    private final Measurements measurements = new Measurements();

    @Test
    void oneSlowHeartbeatChangesNoRateButALastingChangeDoes() {
        report(50e9, 81);
        report(1e6, 900);
        assertThat(measurements.rates().flopsPerSecond()).isEqualTo(50e9);
        assertThat(measurements.rates().roundTripSeconds()).isEqualTo(0.081);

        IntStream.range(0, 20).forEach(_ -> report(5e9, 200));
        assertThat(measurements.rates().flopsPerSecond()).isEqualTo(5e9);
        assertThat(measurements.rates().roundTripSeconds()).isEqualTo(0.2);
    }

    @Test
    void nonsenseLeavesWhatWasAssumed() {
        report(Double.NaN, -5);
        report(Double.POSITIVE_INFINITY, 0);
        assertThat(measurements.rates()).isEqualTo(SiteRates.ASSUMED);
    }

    private void report(double flops, long millis) {
        measurements.record(Wire.Heartbeat.newBuilder().setFlopsPerSecond(flops).build(), millis * 1_000_000);
    }
}
