package org.larkspur.algebra.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

class CatalogDatesTest {
    private static final LocalDate JANUARY = LocalDate.of(2025, 1, 31);
    private static final LocalDate JUNE = LocalDate.of(2025, 6, 30);

    @Test
    void aSiteHasItsEarliestDateAndNoneIfSomeOfItsRowsAreUndated() {
        Catalog catalog = new Catalog(List.of(
                holding("north", "loans").with(new Freshness(Map.of(Freshness.ALL, JUNE))),
                holding("north", "labels").with(new Freshness(Map.of(Freshness.ALL, JANUARY))),
                holding("credit", "bureau"),
                holding("credit", "telco").with(new Freshness(Map.of(Freshness.ALL, JUNE)))));

        assertThat(catalog.asOf()).isEqualTo(Map.of(new SiteId("north"), JANUARY));
    }

    private static Holding holding(String site, String dataset) {
        return new Holding(new SiteId(site), new DatasetName(dataset), List.of("x"), 100, 0, KeyDigest.EMPTY);
    }
}
