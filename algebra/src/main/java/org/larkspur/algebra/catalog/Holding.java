package org.larkspur.algebra.catalog;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What one site says of one of its datasets.
 *
 * @param meanKey puts the sites in order, since no single key may leave; it is coarsely rounded, and NaN if the rows have
 *     no keys
 * @param meanKeyRest what a double cannot hold of that, which for keys of 16 digits or more may be all that two sites differ in
 * @param currencies the units of its columns, as in {@link Currencies}
 */
public record Holding(
        SiteId site,
        DatasetName dataset,
        Schema schema,
        long rows,
        double meanKey,
        long meanKeyRest,
        KeyDigest keys,
        Map<String, String> currencies) {
    public Holding {
        currencies = Map.copyOf(currencies);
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

    public boolean hasKeys() {
        return !Double.isNaN(meanKey);
    }
}
