package org.larkspur.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.OutcomeRules.Count;

class OutcomeRulesTest {
    private static final OutcomeRules USUAL = new OutcomeRules(new Rules(50), 8);

    @ParameterizedTest
    @CsvSource({
        "3, 47, true",
        "0, 50, true",
        "0, 0, true",
        "3, 46, false",
        "0, 49, false",
        "45, 5, true",
        "46, 5, false"
    })
    void aBinNeedsEnoughRowsAndATenthOfThemWithoutTheEvent(long events, long nonEvents, boolean allowed) {
        assertThat(USUAL.allowsBin(new Count(events, nonEvents))).isEqualTo(allowed);
    }

    /** Thirty numbers have 210 edges at eight bins each. */
    @ParameterizedTest
    @CsvSource({
        "50, 0, 8",
        "50, 49, 1",
        "50, 50, 4",
        "50, 104, 7",
        "50, 105, 8",
        "50, 9999, 8",
        "100, 209, 7",
        "100, 210, 8"
    })
    void eachMarkedRowPaysForTwoEdges(int threshold, long marked, int bins) {
        int[] widths = new int[30];
        Arrays.fill(widths, Integer.MAX_VALUE);
        assertThat(new OutcomeRules(new Rules(threshold), 8).mostBins(marked, widths))
                .isEqualTo(bins);
    }

    @Test
    void aFlagCostsOneEdgeHoweverManyBinsAreAllowed() {
        int[] widths = new int[102];
        Arrays.fill(widths, 2);
        assertThat(USUAL.mostBins(51, widths)).isEqualTo(8);
        assertThat(USUAL.mostBins(50, widths)).isEqualTo(1);
    }

    @Test
    void aCountRestsOnItsGroupsRows() {
        List<Count> groups = List.of(new Count(3, 77), new Count(0, 60), new Count(0, 0));
        Cleared events = (Cleared) USUAL.judge(1, 3, groups, true);
        assertThat(((Cells) events.partial()).values().values()).containsExactly(3, 0, 0);
        assertThat(events.minRows()).hasValue(60);
        assertThat(events.countsOutcome()).isTrue();

        Cleared others = (Cleared) USUAL.judge(3, 1, groups, false);
        assertThat(((Cells) others.partial()).values().values()).containsExactly(77, 60, 0);
    }

    @Test
    void oneSmallGroupRefusesThemAllEvenIfItHasNoEvent() {
        Verdict refused = new Verdict.Refused(Refusal.FEW_ROWS_IN_CELL);
        assertThat(USUAL.judge(1, 2, List.of(new Count(60, 900), new Count(0, 49)), true))
                .isEqualTo(refused);

        OutcomeRules twoLoansEach = new OutcomeRules(new Rules(50).forPeopleWith(2), 8);
        assertThat(twoLoansEach.judge(1, 1, List.of(new Count(3, 96)), true)).isEqualTo(refused);
    }
}
