package org.larkspur.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeChecksTest {
    @ParameterizedTest
    @CsvSource({"leader, OK", "follower, OK", "catching_up, FAILED", "stopped, FAILED"})
    void aCoordinatorThatServesNoJobFails(String role, Finding.Verdict verdict) {
        assertThat(NodeChecks.ofRole(role).verdict()).isEqualTo(verdict);
    }
}
