package org.larkspur.planner.masked;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.SiteId;

/** The bytes of some masked products and joined sums, on each site's link and in each direction. */
public final class MaskedTraffic {
    /** A cell travels as an integer modulo 2^128. */
    public static final int CELL_BYTES = 16;

    private final Map<SiteId, Long> sent = new HashMap<>();
    private final Map<SiteId, Long> received = new HashMap<>();

    private final Map<SiteId, SiteId> unmeasured = new HashMap<>();

    public void add(MaskedProduct product, int copies) {
        for (Holding caller : product.callers().holdings()) {
            long column = caller.rows() * CELL_BYTES * copies;
            carry(caller.site(), product.host(), column * product.callerSide().resultRows());
            carry(product.host(), caller.site(), column * product.hostSide().resultRows());
        }
    }

    public long bytes() {
        return sent.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The wire time on the busiest link. */
    public double seconds(Function<SiteId, SiteRates> rates) {
        double seconds = 0;
        for (SiteId site : sent.keySet()) {
            long bytes = Math.max(sent.get(site), received.get(site));
            seconds = Math.max(
                    seconds,
                    bytes / rates.apply(unmeasured.getOrDefault(site, site)).linkBytesPerSecond());
        }
        return seconds;
    }

    /** For a dealer, whose link no coordinator measures. */
    void takeLinkToBeLike(SiteId dealer, SiteId site) {
        unmeasured.put(dealer, site);
    }

    void carry(SiteId from, SiteId to, long bytes) {
        sent.merge(from, bytes, Long::sum);
        received.merge(to, bytes, Long::sum);
    }
}
