package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.MemoryConsortium.lender;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

class PartialsTest {
    @Test
    void aSiteThatMakesNoCheckOfRangesDoesNotHideOneThatFailsIt() {
        DatasetName loans = new DatasetName("loans");
        Partials partials = new Partials(
                new Fragment.Sums(Cohort.allOf(loans), RowExpr.source(loans, 1)),
                List.of(lender(0), lender(1)),
                List.of(Refusal.NOT_ADMITTED, Refusal.ROUNDING_DECIDES));

        assertThat(partials.refusal().orElseThrow().code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
