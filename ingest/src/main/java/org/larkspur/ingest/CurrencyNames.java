package org.larkspur.ingest;

import java.text.Normalizer;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Currencies;

/** The ways to write a currency beside an amount: its ISO code, or a sign that several currencies may share. */
final class CurrencyNames {
    private static final Pattern SIGN = Pattern.compile("\\p{Lu}{0,3}\\p{Sc}|(kr|Kr|zł|Kč|Ft|Fr|Rs|lei)\\.?|[円元]");
    private static final Set<String> CODES = Currency.getAvailableCurrencies().stream()
            .map(Currency::getCurrencyCode)
            .collect(Collectors.toSet());
    private static final Map<String, String> USUAL_CODES = Map.of("€", "EUR", "£", "GBP", "$", "USD", "US$", "USD");
    private static final Map<String, Set<String>> SIGNS_BY_CODE = new ConcurrentHashMap<>();

    private CurrencyNames() {}

    static boolean isSign(String unit) {
        return SIGN.matcher(unit).matches();
    }

    static boolean isCurrency(String unit) {
        return CODES.contains(unit) || isSign(unit);
    }

    /** Some columns' units as they are compared between sites. One that is not known, such as TEUR, is compared as it is written. */
    static Map<String, String> among(Map<String, String> units, Set<String> durations, List<String> columns) {
        Map<String, String> all = new HashMap<>(units);
        durations.forEach(column -> all.put(column, Currencies.DURATION));
        return all.entrySet().stream()
                .filter(unit -> columns.contains(unit.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, unit -> codeOf(unit.getValue())));
    }

    /** Whether a cell's unit is a way to write its column's, as $ is for CAD. */
    static boolean mayMean(String written, String unit) {
        return codeOf(written).equals(codeOf(unit))
                || (unit.equals(Currencies.DURATION) && written.matches("days?"))
                || (CODES.contains(unit)
                        && SIGNS_BY_CODE
                                .computeIfAbsent(unit, CurrencyNames::signsOf)
                                .contains(plain(written)));
    }

    private static String codeOf(String unit) {
        String capitals = unit.strip().toUpperCase(Locale.ROOT);
        return CODES.contains(capitals) ? capitals : USUAL_CODES.getOrDefault(capitals, unit);
    }

    private static String plain(String sign) {
        return Normalizer.normalize(sign, Normalizer.Form.NFKC).replace(".", "").toLowerCase(Locale.ROOT);
    }

    /** At home, and in English. A currency's code begins with its country's. */
    private static Set<String> signsOf(String code) {
        Currency currency = Currency.getInstance(code);
        return Locale.availableLocales()
                .filter(locale -> locale.getCountry().equals(code.substring(0, 2)) || locale.equals(Locale.ENGLISH))
                .flatMap(locale -> Stream.of(currency.getSymbol(locale), currency.getDisplayName(locale)))
                .map(CurrencyNames::plain)
                .collect(Collectors.toSet());
    }
}
