package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.memory.Admission;
import org.larkspur.site.store.Snapshot;

class DecodedWorkTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final RowExpr X = RowExpr.source(LOANS, 400);
    private static final long BYTES_OF_THE_CELLS = 401L * 401 * Double.BYTES;

    @Test
    void aStepPaysForTheTableThatItsVerdictHoldsUnderANameThatOthersShare() {
        Admission.Need need = needOf(X, "v1", 50);

        assertThat(need.tables().values()).containsExactly(BYTES_OF_THE_CELLS);
        assertThat(need.workBytes()).isLessThan(BYTES_OF_THE_CELLS / 4);
        assertThat(needOf(X, "v1", 50).tables()).isEqualTo(need.tables());
        assertThat(List.of(needOf(X, "v2", 50), needOf(X, "v1", 60)))
                .noneMatch(other -> other.tables().equals(need.tables()));
    }

    @Test
    void aTableOfKeptValuesIsTheStepsOwn() {
        Admission.Need need = needOf(X.recalled(), "v1", 50);

        assertThat(need.tables()).isEmpty();
        assertThat(need.workBytes()).isGreaterThan(BYTES_OF_THE_CELLS);
    }

    private static Admission.Need needOf(RowExpr columns, String version, int threshold) {
        Work work =
                new Work(List.of(new Fragment.Moments(Cohort.allOf(LOANS), columns, columns, RowExpr.ONE)), Set.of());
        return DecodedWork.of(work, 0).needOn(new Snapshot(new DataVersion(version), Map.of()), threshold);
    }
}
