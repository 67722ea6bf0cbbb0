package org.larkspur.coordinator.federation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Dealer;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.coordinator.sums.NoisyCells;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * One lender's joined sums over one set of columns, within one job. Its steps are an attempt of their own, under which the two
 * sites keep their tickets. Whatever breaks a try, the next begins with a new stream, from the next dealer that both sites name.
 * For one thread at a time.
 */
final class JoinedPair implements AutoCloseable {
    private final MaskedBuilds builds;
    private final RoundTrips trips;
    private final Pairing pairing;
    private final StepAuthor author;
    private final JobId job;
    private final List<SiteId> dealers;
    private final int blockRows;
    private int brokenTries;
    private int nextTicket = TicketMasks.TICKETS;
    private Wire.Stamp spentUnder = Wire.Stamp.getDefaultInstance();

    /** @param trips are closed with it */
    JoinedPair(
            MaskedBuilds builds,
            RoundTrips trips,
            Pairing pairing,
            StepAuthor author,
            JobId job,
            List<SiteId> dealers,
            int blockRows) {
        this.builds = builds;
        this.trips = trips;
        this.pairing = pairing;
        this.author = author;
        this.job = job;
        this.dealers = dealers;
        this.blockRows = blockRows;
    }

    /** The gradient over the lender's rows as that lender's answer, or else the refusal of one of the two sites. */
    Map.Entry<SiteId, Answer> pass(JoinedSum sum) throws InterruptedException {
        Function<Pairing.Party, LogitGradient> sides =
                party -> party.equals(pairing.caller()) ? sum.lenders() : sum.partners();
        SiteId lender = pairing.caller().site();
        try {
            Optional<PairSteps.Replies> settled =
                    builds.settle(trips, pairing, author, steps -> tryOnce(steps, sides, stepOf(sum)));
            if (settled.isEmpty()) {
                return Map.entry(lender, Refusal.DEALER_OR_PEER_LOST);
            }
            PairSteps.Replies replies = settled.get();
            return replies.refusal().orElse(null) instanceof PairSteps.Refused(SiteId site, Refusal refusal)
                    ? Map.entry(site, refusal)
                    : Map.entry(lender, open(sum, replies.shareOf(pairing.caller()), replies.shareOf(pairing.host())));
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw PairSteps.sharesDoNotAddUp(pairing);
        }
    }

    Federation.Traffic traffic() {
        return trips.traffic();
    }

    @Override
    public void close() {
        builds.close(trips);
    }

    private PairSteps.Replies tryOnce(PairSteps steps, Function<Pairing.Party, LogitGradient> sides, Wire.Joined step)
            throws InterruptedException {
        // A pass that orders a secret count spends its tickets twice.
        if (nextTicket + 2 * columnsOf(step) > TicketMasks.TICKETS) {
            PairSteps.Replies streamed = steps.ask(
                    party -> sides.apply(party).streamed(),
                    (party, _) -> dealTo(party, joined().setStream(Wire.Nothing.getDefaultInstance())).toBuilder()
                            .setDealersAnchor(steps.anchorOf(dealer()))
                            .build());
            if (!streamed.areShares()) {
                return noted(streamed);
            }
            nextTicket = 0;
        }
        PairSteps.Replies passed =
                steps.ask(party -> sides.apply(party).fragment(), (party, stamp) -> spendTicket(party, stamp, step));
        if (passed.areShares()) {
            steps.anchor(dealer(), passed);
        }
        return noted(passed);
    }

    private PairSteps.Replies noted(PairSteps.Replies replies) {
        if (replies.refusal().isEmpty() && !replies.areShares()) {
            brokenTries++;
            nextTicket = TicketMasks.TICKETS;
        }
        return replies;
    }

    /** A round trip that is repeated takes the next ticket, since one of the sites may have spent the last. */
    private Wire.Deal spendTicket(Pairing.Party party, Wire.Stamp stamp, Wire.Joined step) {
        if (!stamp.equals(spentUnder)) {
            spentUnder = stamp;
            nextTicket += columnsOf(step);
        }
        return dealTo(party, joined().mergeFrom(step).setBlockRows(blockRows).setTicket(nextTicket - columnsOf(step)));
    }

    private static Wire.Joined stepOf(JoinedSum sum) {
        return Wire.Joined.newBuilder()
                .setHarmonics(sum.harmonics())
                .setWeighted(sum.lenders().isWeighted())
                .setFirstColumn(sum.hessian().map(LogitHessian::first).orElse(0))
                .setHessianColumns(sum.hessian().map(LogitHessian::count).orElse(0))
                .build();
    }

    private static int columnsOf(Wire.Joined step) {
        return Math.max(1, step.getHessianColumns());
    }

    private Wire.Joined.Builder joined() {
        return Wire.Joined.newBuilder().setDealer(dealer().name());
    }

    private SiteId dealer() {
        return dealers.get(brokenTries % dealers.size());
    }

    private Wire.Deal dealTo(Pairing.Party party, Wire.Joined.Builder step) {
        return Dealer.assignmentOf(pairing, party, job).setJoined(step).build();
    }

    /** The dealer's term is in the two shares already. */
    private static Answer open(JoinedSum sum, Wire.Share lenders, Wire.Share partners) {
        if (sum.harmonics() > 0) {
            return openWaves(sum.harmonics(), lenders, partners);
        }
        int own = sum.lenders().columns().cols();
        int theirs = sum.partners().columns().cols();
        int rows = own + theirs;
        int cols = columnsOf(stepOf(sum));
        RingMatrix total = cellsOf(lenders, rows * cols, own, cols);
        total.add(cellsOf(partners, rows * cols, theirs, cols));
        IntUnaryOperator exponents = row -> row < own ? lenders.getExponents(row) : partners.getExponents(row - own);
        IntUnaryOperator factors = col -> lenders.getFactorExponents(col) + partners.getFactorExponents(col);
        if (lenders.getCoverBitsCount() != rows || partners.getCoverBitsCount() != rows) {
            throw new IllegalArgumentException("a share that does not state its noise");
        }
        return new NoisyCells(
                new Cells(Cellwise.tabulate(
                        rows,
                        cols,
                        (row, col) -> Math.scalb(
                                FixedPoint.decode(
                                        total.get(col * rows + row, 0), exponents.applyAsInt(row), SharedSigmoid.BITS),
                                factors.applyAsInt(col)))),
                Cellwise.tabulate(
                        rows,
                        cols,
                        (row, col) -> Math.scalb(
                                varianceOf(
                                        lenders.getCoverBits(row),
                                        partners.getCoverBits(row),
                                        exponents.applyAsInt(row)),
                                2 * factors.applyAsInt(col))));
    }

    /** Of both sites' covers, and of all the rows' own errors, which grow with the column's norm. A column of zeros has neither. */
    private static double varianceOf(int lendersBits, int partnersBits, int exponent) {
        int lastPlace = -exponent - SharedSigmoid.BITS;
        double ofRows = SharedSigmoid.TYPICAL_ERROR * FixedPoint.normAbove(exponent);
        return lendersBits == 0 && partnersBits == 0
                ? 0
                : Math.scalb(1.0, 2 * (lendersBits + lastPlace))
                        + Math.scalb(1.0, 2 * (partnersBits + lastPlace))
                        + ofRows * ofRows;
    }

    private static Cells openWaves(int harmonics, Wire.Share lenders, Wire.Share partners) {
        int cols = SharedWaves.cellsOfAClass(harmonics);
        RingMatrix total = cellsOf(lenders, 2 * cols, 0, 0);
        total.add(cellsOf(partners, 2 * cols, 0, 0));
        double[] cells = new double[2 * cols];
        for (int cell = 0; cell < cells.length; cell++) {
            double sum = FixedPoint.decode(total.get(cell, 0), 0, SharedWaves.SUM_BITS);
            cells[cell] = cell % cols == cols - 1 ? sum * ScoreWaves.highestPosition(harmonics) : sum;
        }
        return new Cells(new Matrix(2, cols, cells));
    }

    private static RingMatrix cellsOf(Wire.Share share, int count, int ownCols, int factors) {
        RingMatrix cells = new RingMatrix(count, 1);
        if (share.getCells().size() != cells.bytes()
                || share.getExponentsCount() != ownCols
                || share.getFactorExponentsCount() != factors) {
            throw new IllegalArgumentException("a share of the wrong shape");
        }
        cells.read(share.getCells().toByteArray());
        return cells;
    }
}
