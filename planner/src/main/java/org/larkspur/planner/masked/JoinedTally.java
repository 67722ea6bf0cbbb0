package org.larkspur.planner.masked;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.algebra.id.SiteId;

/** Counts a script's joined sums, one round trip at a time, and prices them. */
public final class JoinedTally {
    /** For each row of a pass: between lender and partner each way, and from the dealer to the lender at the least reach. */
    private static final int BYTES_BETWEEN_SITES = 134;

    private static final int BYTES_FROM_THE_DEALER = 158;

    /** Waves open one more cell of each row. The dealer sends four for each harmonic, and two more. */
    private static final int CELLS_OF_A_HARMONIC = 4;

    /** For each cell that a site's factor multiplies. */
    private static final int WEIGHING_BETWEEN_SITES = 22;

    private static final int WEIGHING_FROM_THE_DEALER = 27;

    private static final int PASSES_OF_A_STREAM = 64;

    public static final int GRADIENTS_OF_A_FIT = 30;

    /** The sites connect, the floors and doubts are compared, and the first block takes four swaps. */
    private static final int ROUND_TRIPS_OF_A_PASS = 9;

    /** Stands for the dealer of sites that have named none. */
    private static final SiteId SOME_DEALER = new SiteId("dealer");

    /** @param gradients those that each run of the script asks for. The runs share a fit */
    private record Passes(JoinedSum example, long gradients, long fits, long hessians) {
        Passes plus(Passes more) {
            return new Passes(example, gradients + more.gradients, fits + more.fits, hessians + more.hessians);
        }

        long count(int runs) {
            return gradients * runs + fits * GRADIENTS_OF_A_FIT + hessians * passesOfAHessian();
        }

        /** One for each gradient, and one for each column of a Hessian. */
        long tickets(int runs) {
            return count(runs) + hessians * (own() + theirs() - passesOfAHessian());
        }

        /** The lender multiplies its weight and its column in one go. */
        long weighings(int runs) {
            return example.lenders().isWeighted() ? tickets(runs) + hessians * theirs() : hessians * (own() + theirs());
        }

        private int passesOfAHessian() {
            return Math.ceilDiv(own(), LogitHessian.MOST_COLUMNS) + Math.ceilDiv(theirs(), LogitHessian.MOST_COLUMNS);
        }

        private int own() {
            return example.lenders().columns().cols();
        }

        private int theirs() {
            return example.partners().columns().cols();
        }
    }

    private final Map<List<Fragment>, Passes> byColumns = new HashMap<>();

    /** A gradient and its intercept are one pass. */
    private final Set<JoinedSum> round = new HashSet<>();

    public void addGradient(JoinedSum sum) {
        if (round.add(sum)) {
            byColumns.merge(sum.columns(), new Passes(sum, 1, 0, 0), Passes::plus);
        }
    }

    public void addFit(JoinedSum sum, boolean hessian) {
        byColumns.merge(sum.columns(), new Passes(sum, 0, 1, hessian ? 1 : 0), Passes::plus);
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
            long streams = Math.ceilDiv(passes.tickets(runs), PASSES_OF_A_STREAM);
            for (Holding lender : sum.rows().callers().holdings()) {
                SiteId dealer = sum.dealersOf(lender.site(), optIns).stream()
                        .findFirst()
                        .orElse(SOME_DEALER);
                long column = streams * lender.rows() * MaskedTraffic.CELL_BYTES;
                traffic.takeLinkToBeLike(dealer, partner);
                traffic.carry(
                        lender.site(), dealer, column * sum.lenders().columns().cols());
                traffic.carry(partner, dealer, column * sum.partners().columns().cols());
                long waveCell = sum.harmonics() == 0 ? 0 : MaskedTraffic.CELL_BYTES;
                long waveCells = (long) CELLS_OF_A_HARMONIC * sum.harmonics() + 2;
                long between = count * (BYTES_BETWEEN_SITES + waveCell)
                        + (passes.tickets(runs) - count) * MaskedTraffic.CELL_BYTES
                        + passes.weighings(runs) * WEIGHING_BETWEEN_SITES;
                long dealt = count * (BYTES_FROM_THE_DEALER + waveCells * waveCell)
                        + passes.weighings(runs) * WEIGHING_FROM_THE_DEALER;
                traffic.carry(lender.site(), partner, lender.rows() * between);
                traffic.carry(partner, lender.site(), lender.rows() * between);
                traffic.carry(dealer, lender.site(), lender.rows() * dealt);
            }
        }
    }
}
