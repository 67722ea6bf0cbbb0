package org.larkspur.coordinator.masked;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.RowAlignment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SecretCountShape;

/**
 * Deals the masks for one try at one pairing, and works out their product while the sites exchange rows. Its seeds are
 * drawn when it is made and never stored, so a new try needs a new dealer.
 */
public final class Dealer implements AutoCloseable {
    private final Pairing pairing;
    private final Map<SiteId, Wire.Deal> deals = new HashMap<>();
    private final FutureTask<RingMatrix> correction;

    /** @param job in whose name the sites log what they send */
    public Dealer(Pairing pairing, JobId job, CpuThrottle throttle) {
        this.pairing = pairing;
        for (Pairing.Party party : pairing.parties()) {
            deals.put(
                    party.site(),
                    assignmentOf(pairing, party, job).setSeed(Masks.freshSeed()).build());
        }
        correction = begin(
                () -> Masks.product(pairing.shape(), masksOf(pairing.caller()), masksOf(pairing.host()), throttle));
    }

    /** Which rows the party brings, and whose they meet. */
    public static Wire.Deal.Builder assignmentOf(Pairing pairing, Pairing.Party party, JobId job) {
        boolean calls = party.site().equals(pairing.caller().site());
        Pairing.Party peer = pairing.peerOf(party);
        return Wire.Deal.newBuilder()
                .setJob(job.name())
                .setPeer(peer.site().name())
                .setCalls(calls)
                .setFirstRow(calls ? 0 : pairing.firstRow())
                .setRows(pairing.rows())
                .setLinked(pairing.alignment() instanceof RowAlignment.Linked)
                .setPeerCols(peer.side().resultRows())
                .setThreshold(party.threshold());
    }

    /**
     * Fills the two sites' orders for a secret count. They cannot begin without it, so this waits for the work.
     *
     * @throws IllegalArgumentException if the orders differ, or ask for too much
     */
    public static Map<SiteId, Wire.Supplies> supply(
            Pairing pairing, Wire.Order callers, Wire.Order hosts, CpuThrottle throttle) throws InterruptedException {
        SecretCountShape order = SecretCountShape.of(pairing.rows(), callers);
        if (!order.isFor(hosts)) {
            throw new IllegalArgumentException("the orders differ");
        }
        Wire.Supplies toCaller = DealerRandomness.seeded(callers);
        Wire.Supplies seeded = DealerRandomness.seeded(hosts);
        Wire.Supplies toHost = resultOf(begin(() -> DealerRandomness.corrected(order, toCaller, seeded, throttle)));
        return Map.of(pairing.caller().site(), toCaller, pairing.host().site(), toHost);
    }

    public Wire.Deal dealTo(SiteId site) {
        return deals.get(site);
    }

    /**
     * Adds the two shares and the product of the masks.
     *
     * @throws IllegalArgumentException if a share has the wrong shape
     * @throws ArithmeticException if the masks do not cancel
     */
    public MomentTable open(Wire.Share caller, Wire.Share host) throws InterruptedException {
        MaskedProductShape shape = pairing.shape();
        RingMatrix sum = cellsOf(caller, shape.callerCols());
        sum.add(cellsOf(host, shape.hostCols()));
        sum.add(resultOf(correction));
        double[] cells = new double[sum.rows() * sum.cols()];
        Arrays.setAll(cells, at -> {
            int i = at / sum.cols();
            int j = at % sum.cols();
            return FixedPoint.decode(sum.get(i, j), caller.getExponents(i), host.getExponents(j));
        });
        Matrix product = new Matrix(sum.rows(), sum.cols(), cells);
        double[] sizes = DoubleStream.concat(sizesOf(caller, product), sizesOf(host, product.transpose()))
                .toArray();
        return new MomentTable(pivotsOf(caller), pivotsOf(host), product, Optional.of(Matrix.row(sizes)));
    }

    /**
     * No site sees a cell, so none can tell that it has cancelled. But a column's scale tells its norm, unless that is zero.
     *
     * @param product with a row for each of the share's columns
     */
    private DoubleStream sizesOf(Wire.Share share, Matrix product) {
        return IntStream.range(0, product.rows())
                .mapToDouble(row -> IntStream.range(0, product.cols()).allMatch(col -> product.get(row, col) == 0)
                        ? 0
                        : FixedPoint.likelySize(share.getExponents(row), pairing.rows()));
    }

    @Override
    public void close() {
        correction.cancel(true);
    }

    /** A virtual thread would keep its carrier for seconds. */
    private static <T> FutureTask<T> begin(Callable<T> arithmetic) {
        FutureTask<T> task = new FutureTask<>(arithmetic);
        Thread.ofPlatform().name("dealer").daemon().start(task);
        return task;
    }

    private static <T> T resultOf(FutureTask<T> task) throws InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException("the masks could not be multiplied", e);
        } finally {
            task.cancel(true);
        }
    }

    private Masks masksOf(Pairing.Party party) {
        return Masks.dealt(
                dealTo(party.site()),
                party.site(),
                party.version(),
                party.side().lineage());
    }

    private RingMatrix cellsOf(Wire.Share share, int ownCols) {
        RingMatrix cells = pairing.shape().newProduct();
        if (share.getCells().size() != cells.bytes()
                || share.getExponentsCount() != ownCols
                || share.getPivotsCount() != ownCols - 1) {
            throw new IllegalArgumentException("a share of the wrong shape");
        }
        cells.read(share.getCells().toByteArray());
        return cells;
    }

    private static Matrix pivotsOf(Wire.Share share) {
        return Matrix.row(
                share.getPivotsList().stream().mapToDouble(Double::doubleValue).toArray());
    }
}
