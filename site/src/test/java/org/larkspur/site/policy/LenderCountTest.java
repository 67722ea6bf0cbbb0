package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LenderCountTest {
    @ParameterizedTest
    @CsvSource({
        "*, 0, 1, 5, true",
        "approved.json, 0, 1, 5, false",
        "approved.json, 0, 2, 4, true",
        "approved.json, 0, 1, 0, true",
        "approved.json, 1, 1, 5, true",
        "*, 3, 2, 0, false",
        "*, 3, 3, 9, true"
    })
    void anApprovedScriptRunsOnOneLenderOfSeveralOnlyIfItsOwnerSaysSo(
            String scripts, int least, int included, int leftOut, boolean enough) {
        SitePolicy policy = new SitePolicy(
                50,
                Set.of("*"),
                Set.of("*"),
                Set.of(scripts),
                Set.of(),
                Set.of(),
                Map.of(),
                Set.of(),
                Map.of(),
                Map.of(),
                least,
                0,
                Map.of(),
                Map.of(),
                Map.of(),
                8);
        assertThat(new LenderCount(included, leftOut).satisfies(policy)).isEqualTo(enough);
    }
}
