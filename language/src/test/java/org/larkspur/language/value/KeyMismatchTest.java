package org.larkspur.language.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

class KeyMismatchTest {
    private static final FederationMap LOANS = dataset("loans", held("north", 0, 1000), held("south", 1000, 1200));

    @Test
    void aLenderThatAppendedToOnlyOneOfItsDatasetsIsNamedAlone() {
        var error = KeyMismatch.between(LOANS, dataset("labels", held("north", 0, 1000), held("south", 1000, 1100)));

        assertThat(error)
                .hasMessageEndingWith("'loans' with 200 rows at south, against 'labels' with 100 rows at south");
        assertThat(error.hint()).startsWith("Ask south to publish both");
    }

    @Test
    void aPartnerThatIsBehindIsToldHowManyToAppend() {
        var error = KeyMismatch.between(LOANS, dataset("scores", held("bureau", 0, 1100)));

        assertThat(error.hint())
                .startsWith(
                        "Ask bureau to add the borrowers that it lacks, which are at least 100, with 'publish --append'")
                .contains("shares_borrowers_with");
    }

    @Test
    void aPartnerThatHasRowsWhichALenderHoldsBackSeesEachLendersCount() {
        var error = KeyMismatch.between(dataset("scores", held("bureau", 0, 1240)), LOANS);

        assertThat(error)
                .hasMessageEndingWith(
                        "1,240 rows at bureau, against 'loans' with 1,000 rows at north, 200 rows at south");
        assertThat(error.hint()).contains("at least 40", "or bureau to publish without them");
    }

    @Test
    void aLenderThatThePartnerLacksAltogetherIsFoundByItsDigest() {
        var error = KeyMismatch.between(LOANS, dataset("scores", held("bureau", 0, 1000)));

        assertThat(error)
                .hasMessageEndingWith("'loans' with 200 rows at south, against 'scores' with none of those keys");
    }

    @Test
    void aSiteWithoutKeysIsNamed() {
        var keyless = new Holding(
                new SiteId("south"), new DatasetName("labels"), List.of("a"), 200, Double.NaN, KeyDigest.EMPTY);

        assertThat(KeyMismatch.between(LOANS, dataset("labels", held("north", 0, 1000), keyless)))
                .hasMessageEndingWith("a file of south has no column 'key'");
    }

    private static FederationMap dataset(String name, Holding... holdings) {
        return new FederationMap(new DatasetName(name), List.of(holdings));
    }

    private static Holding held(String site, long from, long to) {
        KeyDigest keys = new KeyDigest(
                0, LongStream.range(from, to).map(key -> key * key).sum());
        return new Holding(new SiteId(site), new DatasetName("any"), List.of("a"), to - from, (double) from, keys);
    }
}
