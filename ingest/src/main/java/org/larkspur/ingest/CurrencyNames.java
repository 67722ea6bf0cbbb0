package org.larkspur.ingest;

import java.text.Normalizer;
import java.util.Currency;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Currencies;

/** The ways to write a currency beside an amount: its ISO code, or a sign that several currencies may share. */
public final class CurrencyNames {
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

    public static boolean isCode(String unit) {
        return CODES.contains(unit);
    }

    /**
     * A site's units as {@link Currencies} compares them.
     *
     * @param written by column, as its cells or its format have them
     * @param currency the site's, or empty if it states none
     */
    public static Map<String, String> atSite(Map<String, String> written, Set<String> notAmounts, String currency) {
        Map<String, String> units = new HashMap<>();
        notAmounts.forEach(column -> units.put(column, Currencies.NO_AMOUNT));
        written.forEach((column, unit) ->
                units.put(column, notAmounts.contains(column) ? codeOf(unit) : ofAmount(unit, currency)));
        if (!currency.isEmpty()) {
            units.put(Currencies.OTHER_COLUMNS, currency);
        }
        return units;
    }

    /** At a Canadian site $ is CAD. A unit such as "cents" or "thousands" says nothing without the site's currency. */
    private static String ofAmount(String unit, String currency) {
        String code = codeOf(unit);
        if (currency.isEmpty() || unit.equals(Currencies.NO_AMOUNT) || unit.equals(Currencies.DURATION)) {
            return code;
        }
        return mayMean(unit, currency) ? currency : isCode(code) ? code : "%s (%s)".formatted(code, currency);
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
