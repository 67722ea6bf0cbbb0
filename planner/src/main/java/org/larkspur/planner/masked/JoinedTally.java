package org.larkspur.planner.masked;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;

/** Counts a script's joined sums, one round trip at a time, and prices them. */
public final class JoinedTally {
    /** For each row of a pass: between lender and partner each way, and from the dealer to the lender at the least reach. */
    private static final int BYTES_BETWEEN_SITES = 134;

    private static final int BYTES_FROM_THE_DEALER = 158;

    /** Waves open one more cell of each row. The dealer sends four for each harmonic, and two more. */
    private static final int CELLS_OF_A_HARMONIC = 4;

    private static final int PASSES_OF_A_STREAM = 64;

    public static final int GRADIENTS_OF_A_FIT = 30;

    /** Two connections are made, the floors are compared, and the first block takes four swaps. */
    private static final int ROUND_TRIPS_OF_A_PASS = 10;

    /** Stands for the dealer of sites that have named none. */
    private static final SiteId SOME_DEALER = new SiteId("dealer");

    /** @param gradients those that each run of the script asks for. The runs share a fit */
    private record Passes(JoinedSum example, long gradients, long fits) {
        Passes plus(Passes more) {
            return new Passes(example, gradients + more.gradients, fits + more.fits);
        }

        long count(int runs) {
            return gradients * runs + fits * GRADIENTS_OF_A_FIT;
        }
    }

    private final Map<List<Fragment>, Passes> byColumns = new HashMap<>();

    /** A gradient and its intercept are one pass. */
    private final Set<JoinedSum> round = new HashSet<>();

    public void addGradient(JoinedSum sum) {
        if (round.add(sum)) {
            byColumns.merge(sum.columns(), new Passes(sum, 1, 0), Passes::plus);
        }
    }

    public void addFit(JoinedSum sum) {
        byColumns.merge(sum.columns(), new Passes(sum, 0, 1), Passes::plus);
    }

    public void endRound() {
        round.clear();
    }

    /** @param runs of the script, each of which makes its own passes */
    public long roundTrips(int runs) {
        return byColumns.values().stream()
                        .mapToLong(passes -> passes.count(runs))
                        .sum()
                * ROUND_TRIPS_OF_A_PASS;
    }

    public void addTo(MaskedTraffic traffic, int runs, Map<SiteId, MaskedTerms> optIns) {
        for (Passes passes : byColumns.values()) {
            JoinedSum sum = passes.example;
            SiteId partner = sum.rows().host();
            long count = passes.count(runs);
            long streams = Math.ceilDiv(count, PASSES_OF_A_STREAM);
            for (Holding lender : sum.rows().callers().holdings()) {
                SiteId dealer = sum.dealersOf(lender.site(), optIns).stream()
                        .findFirst()
                        .orElse(SOME_DEALER);
                long column = streams * lender.rows() * MaskedTraffic.CELL_BYTES;
                traffic.takeLinkToBeLike(dealer, partner);
                traffic.carry(
                        lender.site(), dealer, column * sum.lenders().columns().cols());
                traffic.carry(partner, dealer, column * sum.partners().columns().cols());
                long rows = count * lender.rows();
                long waveCell = sum.harmonics() == 0 ? 0 : MaskedTraffic.CELL_BYTES;
                long waveCells = (long) CELLS_OF_A_HARMONIC * sum.harmonics() + 2;
                traffic.carry(lender.site(), partner, rows * (BYTES_BETWEEN_SITES + waveCell));
                traffic.carry(partner, lender.site(), rows * (BYTES_BETWEEN_SITES + waveCell));
                traffic.carry(dealer, lender.site(), rows * (BYTES_FROM_THE_DEALER + waveCells * waveCell));
            }
        }
    }
}
