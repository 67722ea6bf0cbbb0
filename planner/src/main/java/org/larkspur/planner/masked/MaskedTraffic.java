package org.larkspur.planner.masked;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.SiteId;

/** The bytes of some masked products, on each site's link and in each direction. */
public final class MaskedTraffic {
    /** A cell travels as an integer modulo 2^128. */
    public static final int CELL_BYTES = 16;

    private final Map<SiteId, Long> sent = new HashMap<>();
    private final Map<SiteId, Long> received = new HashMap<>();

    public void add(MaskedProduct product) {
        exchange(
                product,
                rows -> rows * product.callerSide().resultRows() * CELL_BYTES,
                rows -> rows * product.hostSide().resultRows() * CELL_BYTES);
    }

    /** Adds the most that its secret count can take. */
    public void addCountOf(MaskedProduct product) {
        CountBound bound = CountBound.of(product);
        exchange(product, bound::callerBytes, bound::hostBytes);
    }

    public long bytes() {
        return sent.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The wire time on the busiest link. */
    public double seconds(Function<SiteId, SiteRates> rates) {
        double seconds = 0;
        for (SiteId site : sent.keySet()) {
            long bytes = Math.max(sent.get(site), received.get(site));
            seconds = Math.max(seconds, bytes / rates.apply(site).linkBytesPerSecond());
        }
        return seconds;
    }

    /** Each side's bytes go by the caller's rows. */
    private void exchange(MaskedProduct product, LongUnaryOperator callers, LongUnaryOperator hosts) {
        for (Holding caller : product.callers().holdings()) {
            carry(caller.site(), product.host(), callers.applyAsLong(caller.rows()));
            carry(product.host(), caller.site(), hosts.applyAsLong(caller.rows()));
        }
    }

    private void carry(SiteId from, SiteId to, long bytes) {
        sent.merge(from, bytes, Long::sum);
        received.merge(to, bytes, Long::sum);
    }
}
