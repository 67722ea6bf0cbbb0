package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;

/** On a thin link the smallest site sends its X'X first, so that a withheld cell does not cost the whole table's traffic. */
class ScoutsTest {
    private static final int COLS = 60;
    private static final SiteRates THIN_LINK = SiteRates.ASSUMED.overLink(12e3);
    private static final String LOOP = """
            B = matrix(0, ncol(X), 1)
            for (i in 1:100) { B = B + t(X) %*% (y - X %*% B) / (4 * nrow(X)) }
            """;

    private final Random random = new Random(5);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("y", table(1, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X'); y = read('y')\n");

    @Test
    void aCellThatTheScoutWithholdsKeepsTheOtherTablesHome() throws InterruptedException {
        run(THIN_LINK, 7);
        assertThat(lendersThatSentTheirGram()).containsExactly(0);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .hasAtLeastOneElementOfType(Fragment.KeptGramProduct.class)
                .doesNotHaveAnyElementsOfTypes(Fragment.Cross.class);
    }

    @Test
    void aCellThatOnlyAnotherSiteWithholdsIsFoundAsEver() throws InterruptedException {
        run(THIN_LINK, 601);
        assertThat(lendersThatSentTheirGram()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void theScoutsTableIsNotTakenForTheConsortiums() throws InterruptedException {
        run(THIN_LINK, -1);
        assertThat(lendersThatSentTheirGram()).containsExactly(0, 1, 2, 3);
        assertThat(consortium.roundTrips).isEqualTo(3);
    }

    @Test
    void onAFastLinkNoneIsSent() throws InterruptedException {
        run(SiteRates.ASSUMED, -1);
        assertThat(consortium.roundTrips).isEqualTo(2);
    }

    /** @param rareRow an odd one, and the only row in which both of the first two columns are set */
    private void run(SiteRates rates, int rareRow) throws InterruptedException {
        consortium.rates = rates;
        consortium.atLenders(
                "X",
                table(COLS, (row, col) -> col > 1 ? random.nextGaussian() : row == rareRow || row % 2 == col ? 1 : 0));
        scripts.assertRight(LOOP);
    }

    private List<Integer> lendersThatSentTheirGram() {
        return IntStream.range(0, 4)
                .filter(lender -> consortium.received.get(MemoryConsortium.lender(lender)).stream()
                        .anyMatch(fragment -> fragment instanceof Fragment.Moments && fragment.resultCols() > COLS))
                .boxed()
                .toList();
    }
}
