package org.larkspur.algebra.catalog;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What one site says of one of its datasets.
 *
 * @param meanKey puts the sites in order, since no single key may leave; it is coarsely rounded, and NaN if the rows have
 *     no keys
 * @param meanKeyRest what a double cannot hold of that, which for keys of 16 digits or more may be all that two sites differ in
 * @param currencies the units of its columns, as in {@link Currencies}
 * @param links if the dataset is linked, the lenders' ranges that make it up, in order
 * @param freshness the dates that its owner has stated
 */
public record Holding(
        SiteId site,
        DatasetName dataset,
        Schema schema,
        long rows,
        double meanKey,
        long meanKeyRest,
        KeyDigest keys,
        Map<String, String> currencies,
        List<RowAlignment.Linked> links,
        Freshness freshness) {
    public Holding {
        currencies = Map.copyOf(currencies);
        links = List.copyOf(links);
    }

    /** For a dataset without dates. */
    public Holding(
            SiteId site,
            DatasetName dataset,
            Schema schema,
            long rows,
            double meanKey,
            long meanKeyRest,
            KeyDigest keys,
            Map<String, String> currencies,
            List<RowAlignment.Linked> links) {
        this(site, dataset, schema, rows, meanKey, meanKeyRest, keys, currencies, links, Freshness.UNDATED);
    }

    /** For a dataset that is not linked. */
    public Holding(
            SiteId site,
            DatasetName dataset,
            Schema schema,
            long rows,
            double meanKey,
            long meanKeyRest,
            KeyDigest keys,
            Map<String, String> currencies) {
        this(site, dataset, schema, rows, meanKey, meanKeyRest, keys, currencies, List.of());
    }

    /** For a mean key that is a double. */
    public Holding(SiteId site, DatasetName dataset, Schema schema, long rows, double meanKey, KeyDigest keys) {
        this(site, dataset, schema, rows, meanKey, 0, keys, Map.of());
    }

    /** For columns that are all numbers. */
    public Holding(SiteId site, DatasetName dataset, List<String> columns, long rows, double meanKey, KeyDigest keys) {
        this(site, dataset, Schema.numeric(columns), rows, meanKey, keys);
    }

    /**
     * Rounded down as coarsely as is sure to leave it within the keys' range, which is all that putting sites in order
     * takes. Two exact means would give away a key that only one of them included.
     */
    public static long meanKeyOf(BigInteger sum, long count, long least) {
        BigInteger mean = sum.divide(BigInteger.valueOf(count));
        int digits = Math.max(0, mean.subtract(BigInteger.valueOf(least)).bitLength() - 1);
        return mean.shiftRight(digits).shiftLeft(digits).longValueExact();
    }

    /** What is left of a mean key, once the nearest double has been taken off. */
    public static long restOf(long meanKey) {
        return BigDecimal.valueOf(meanKey)
                .subtract(new BigDecimal((double) meanKey))
                .longValueExact();
    }

    public Holding withSchema(Schema other) {
        return new Holding(site, dataset, other, rows, meanKey, meanKeyRest, keys, currencies, links, freshness);
    }

    public Holding with(Freshness dates) {
        return new Holding(site, dataset, schema, rows, meanKey, meanKeyRest, keys, currencies, links, dates);
    }

    /**
     * The same columns, with these ranges one after another for its rows. Two linked datasets have the same keys only if they follow the
     * same lenders at the same versions.
     */
    public Holding linkedTo(List<RowAlignment.Linked> ranges) {
        List<RowAlignment.Linked> placed = new ArrayList<>();
        long first = 0;
        KeyDigest sum = KeyDigest.EMPTY;
        for (RowAlignment.Linked range : ranges) {
            placed.add(new RowAlignment.Linked(
                    range.caller(),
                    first,
                    range.rows(),
                    range.follows(),
                    range.keys(),
                    range.version(),
                    range.content()));
            first += range.rows();
            String name = Sha256.hex(range.caller() + " " + range.version() + " " + range.follows());
            sum = sum.plus(range.keys())
                    .plus(new KeyDigest(
                            HexFormat.fromHexDigitsToLong(name, 0, 16), HexFormat.fromHexDigitsToLong(name, 16, 32)));
        }
        return new Holding(site, dataset, schema, first, 0, 0, sum, currencies, placed, freshness);
    }

    public boolean isLinked() {
        return !links.isEmpty();
    }

    /** Whether it has a range for that dataset of that lender's, at that version. */
    public boolean follows(SiteId lender, DatasetName followed, DataVersion version) {
        return linkOf(lender)
                .filter(range ->
                        range.follows().equals(followed) && range.version().equals(version))
                .isPresent();
    }

    public Optional<RowAlignment.Linked> linkOf(SiteId lender) {
        return links.stream().filter(range -> range.caller().equals(lender)).findAny();
    }

    public boolean hasKeys() {
        return !Double.isNaN(meanKey);
    }
}
