package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.language.SmallConsortium.run;
import static org.larkspur.language.SmallConsortium.start;

import org.junit.jupiter.api.Test;

class RowLocationsTest {
    private static final String COHORT = """
            X = read($X); Z = read("Z")
            C = removeEmpty(target = X, margin = "rows", select = X[, 1] > 0 & Z[, 1] > 0)
            """;

    @Test
    void aSiteIsTakenByItsRankEvenFromACohort() {
        assertThat(cells("cbind(siteRows(X), siteRows(Z), siteRows(atSite(C, 2)))"))
                .containsExactly(120, 120, 240, 120);
        assertThat(cells("sum(atSite(X, 2)[, 6])")).isEqualTo(cells("sum(X[\"lender-2\", 6])"));
        assertThat(cells("nrow(atSite(C, 1)) + nrow(atSite(C, 2))")).isEqualTo(cells("nrow(C)"));
    }

    @Test
    void aJoinedValueLiesWhereItsFirstOperandDoes() {
        assertThat(cells("cbind(siteRows(cbind(X, Z)), siteRows(2 * X[, 1] * Z))"))
                .containsExactly(120, 120, 120, 120);
        assertThat(cells("cbind(siteRows(cbind(Z, X)), siteRows(2 * Z * X[, 1]))"))
                .containsExactly(240, 240);
        assertThat(cells("cbind(nrow(atSite(cbind(X, Z), 1)), nrow(atSite(cbind(Z, X), 1)))"))
                .containsExactly(120, 240);
    }

    @Test
    void aLocalCohortKeepsOnlyTheConditionsAtItsOwnSites() {
        assertThat(cells("cbind(is.local(X), is.local(X, Z), is.local(C), is.local(localCohort(C)))"))
                .containsExactly(1, 0, 0, 1);
        assertThat(cells("nrow(localCohort(C))")).isEqualTo(cells("sum(X[, 1] > 0)"));
    }

    @Test
    void aSubsetOfACohortIsOneFilter() {
        var outcome = run(start(COHORT + "write(nrow(subset(C, is.code(C[, 5], seq(2, 3)))), $B)"));

        assertThat(outcome.demands()).isOne();
        assertThat(outcome.result().outputs().getFirst().value().values())
                .isEqualTo(cells("sum(X[, 1] > 0 & Z[, 1] > 0 & X[, 5] > 1)"));
        assertThat(cells("foldCombinations(subset(X, fold(5, 0, X) != fold(3, 1, X)))"))
                .containsExactly(15);
    }

    private static double[] cells(String value) {
        return run(start(COHORT + "write(" + value + ", $B)"))
                .result()
                .outputs()
                .getFirst()
                .value()
                .values();
    }
}
