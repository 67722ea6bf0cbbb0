package org.larkspur.algebra.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CurrenciesTest {
    private static final Schema SCHEMA = new Schema(
            List.of(Column.number("amount"), Column.number("age"), new Column("opened", Column.Kind.DATE, List.of())));

    @Test
    void aUnitThatOneHolderNamesBindsAll() {
        assertThat(conflicts(Map.of(), Map.of("amount", "SEK")))
                .isEqualTo(Map.of(0, "column 'amount' is in SEK at south, but in no stated unit at north"));
        assertThat(conflicts(Map.of("age", Currencies.DURATION), Map.of())).containsOnlyKeys(1);
        assertThat(conflicts(Map.of("", "EUR", "age", ""), Map.of("", "EUR", "age", Currencies.DURATION)))
                .containsOnlyKeys(1);
    }

    @Test
    void sitesOfOneCurrencyLabelNothing() {
        assertThat(conflicts(Map.of(), Map.of())).isEmpty();
        assertThat(conflicts(Map.of("", "EUR"), Map.of("", "EUR", "amount", "EUR", "age", "")))
                .isEmpty();
    }

    @Test
    void whereCurrenciesDifferEveryNumberIsAnAmountUntilAllSayOtherwise() {
        assertThat(conflicts(Map.of("", "EUR"), Map.of("", "SEK"))).containsOnlyKeys(0, 1);
        assertThat(conflicts(Map.of("", "EUR"), Map.of())).containsOnlyKeys(0, 1);
        assertThat(conflicts(Map.of("", "EUR", "age", ""), Map.of("", "SEK")))
                .containsEntry(1, "column 'age' is in SEK at south, but no amount at north");
        assertThat(conflicts(Map.of("", "EUR", "age", ""), Map.of("", "SEK", "age", "")))
                .containsOnlyKeys(0);
    }

    @Test
    void anAmountThatWasConvertedIsPooled() {
        assertThat(conflicts(Map.of("", "EUR"), Map.of("", "SEK", "amount", "EUR")))
                .containsOnlyKeys(1);
    }

    private static Map<Integer, String> conflicts(Map<String, String> north, Map<String, String> south) {
        return Currencies.conflicts(SCHEMA, List.of(new Currencies("north", north), new Currencies("south", south)));
    }
}
