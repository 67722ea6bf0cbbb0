package org.larkspur.planner;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.cost.Conditions;

/** The catalog and the conditions that the planner's tests plan for. */
final class StandIn {
    private static final int[] SHARES = {24, 16, 12, 9, 8, 6, 5, 5, 4, 3, 3, 2, 2, 1};
    static final long ROWS = 2_100_000;

    private StandIn() {}

    record Steady(SiteRates rates, boolean shared) implements Conditions {
        @Override
        public SiteRates rates(SiteId site) {
            return rates;
        }

        @Override
        public boolean shares(Fragment.Moments moments) {
            return shared;
        }
    }

    static Catalog catalog(boolean optedIn) {
        List<Holding> holdings = new ArrayList<>();
        for (int i = 0; i < SHARES.length; i++) {
            String lender = "lender-%02d".formatted(i + 1);
            holdings.add(holding(lender, "loans", 400, ROWS * SHARES[i] / 100));
            holdings.add(holding(lender, "labels", 1, ROWS * SHARES[i] / 100));
        }
        holdings.add(holding("partner-1", "bureau", 40, ROWS));
        Map<SiteId, MaskedTerms> optIns = new HashMap<>();
        if (optedIn) {
            holdings.forEach(holding ->
                    optIns.put(holding.site(), new MaskedTerms(Set.of("*"), holding.rows() == ROWS, 50, Set.of())));
        }
        return new Catalog(holdings, optIns);
    }

    private static Holding holding(String site, String dataset, int cols, long rows) {
        List<String> columns =
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
        return new Holding(new SiteId(site), new DatasetName(dataset), columns, rows, 0, new KeyDigest(0, rows));
    }
}
