package org.larkspur.gate;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.kernels.path.PathBatch;
import org.larkspur.kernels.path.PathGradients;
import org.larkspur.kernels.path.PathShape;
import org.larkspur.kernels.path.PointTotals;
import org.larkspur.kernels.path.PointValues;
import org.larkspur.kernels.path.TermBounds;
import org.larkspur.kernels.path.TermPairs;

/** The sums of a logistic path, with the by-products from which a {@link PathCertificate} can clear them. */
public final class PathEvidence {
    /** For each point: its totals, and the tallies of its two filters. */
    private static final long BYTES_OF_A_POINT = 64 + 2 * FilterEvidence.BYTES;

    /** Two sets of bounds, of three arrays each. */
    private static final long BYTES_OF_A_PLACE = 7 * Double.BYTES;

    private static final int MOST_WITNESSES = 1024;

    final transient Rules rules;
    final transient PathColumns columns;
    final PathGradients gradients;
    final Tallies tallies;
    final TermPairs pairs;
    final Vectors residuals;
    final Vectors losses;

    /** The first rows that have a residual at every point. */
    final List<Witness> witnesses = new ArrayList<>();

    private transient volatile boolean seeking = true;

    /** @param least the least magnitude of the row's residuals */
    record Witness(double[] cells, double least) {}

    public PathEvidence(Rules rules, PathColumns columns) {
        this.rules = rules;
        this.columns = columns;
        PathShape shape = columns.shape();
        gradients = new PathGradients(shape);
        tallies = new Tallies(rules, columns);
        BitSet varying = columns.judged();
        varying.andNot(columns.constant());
        pairs = new TermPairs(shape, varying, rules.threshold());
        residuals = Vectors.of(rules, shape.count(), columns.weighted());
        losses = Vectors.of(rules, shape.terms().loss() ? shape.count() : 0, columns.weighted());
    }

    /** The most heap that one takes. */
    public static long mostBytes(Rules rules, PathShape shape) {
        return PathGradients.sharedBytes(shape)
                + shape.bytesOfGradients()
                + Tallies.bytes(rules, shape)
                + 2 * Variety.mostBytes(rules) * shape.count()
                + Double.BYTES * (shape.width() + 8L) * (witnessesFor(rules) + 4);
    }

    public static long mostBytesOfAPart(Rules rules, PathShape shape) {
        return PathGradients.bytesOfAPart(shape) + Tallies.bytes(rules, shape);
    }

    private static int witnessesFor(Rules rules) {
        return (int) Math.min(MOST_WITNESSES, 3L * rules.leadingRows());
    }

    /** What each thread counts by itself, in every row. */
    static final class Tallies {
        final PointTotals totals;
        final TermBounds bounds;
        final TermBounds rawBounds;

        /** Of each row's least loss along the path, and of its greatest. */
        final CellEvidence leastLoss;

        final CellEvidence mostLoss;

        /** Of each row's weight times its squared length. */
        final CellEvidence trace;

        boolean anyRow;
        boolean anyResidual;
        boolean outsideTerms;

        Tallies(Rules rules, PathColumns columns) {
            totals = new PointTotals(columns.shape().count());
            bounds = new TermBounds(
                    new double[columns.origins().length], columns.reaches(), columns.judged(), rules.leadingRows());
            rawBounds = new TermBounds(columns.origins(), columns.reaches(), columns.shifted(), rules.leadingRows());
            leastLoss = new CellEvidence(rules.threshold());
            mostLoss = new CellEvidence(rules.threshold());
            trace = new CellEvidence(rules.threshold());
        }

        static long bytes(Rules rules, PathShape shape) {
            return BYTES_OF_A_POINT * shape.count()
                    + BYTES_OF_A_PLACE * shape.stride()
                    + 3 * CellEvidence.mostBytes(rules);
        }

        void merge(Tallies other) {
            totals.merge(other.totals);
            bounds.merge(other.bounds);
            rawBounds.merge(other.rawBounds);
            leastLoss.merge(other.leastLoss);
            mostLoss.merge(other.mostLoss);
            trace.merge(other.trace);
            anyRow |= other.anyRow;
            anyResidual |= other.anyResidual;
            outsideTerms |= other.outsideTerms;
        }
    }

    /**
     * Rule 5's exact evidence on a vector at every point.
     *
     * @param factors of the vector before it is multiplied by a weight, which it would filter if it had only two values
     */
    record Vectors(Variety[] varieties, FilterEvidence[] factors) {
        static Vectors of(Rules rules, int points, boolean weighted) {
            Vectors vectors = new Vectors(new Variety[points], new FilterEvidence[weighted ? points : 0]);
            Arrays.setAll(vectors.varieties, _ -> new Variety(rules.threshold()));
            Arrays.setAll(vectors.factors, _ -> FilterEvidence.ofWeight(rules));
            return vectors;
        }

        /** Returns whether further rows could change what the rules say. */
        boolean add(PointValues values, int rows) {
            double[] terms = new double[ROWS];
            boolean open = false;
            for (int point = 0; point < varieties.length; point++) {
                if (!varieties[point].varied()) {
                    values.at(point, terms);
                    varieties[point].add(terms, 0, 1, rows);
                    open = true;
                }
            }
            for (int point = 0; point < factors.length; point++) {
                factors[point].add(values.unweighted(), point * ROWS, 1, rows);
                open |= !factors[point].settled();
            }
            return open;
        }

        void merge(Vectors other) {
            IntStream.range(0, varieties.length).forEach(point -> varieties[point].merge(other.varieties[point]));
            IntStream.range(0, factors.length).forEach(point -> factors[point].merge(other.factors[point]));
        }
    }

    /** One thread's rows. */
    public final class Part {
        private final PathTerms terms = columns.shape().terms();
        private final PathGradients.Part sums = gradients.new Part();
        private final Tallies own = new Tallies(rules, columns);
        private final double[] least = new double[ROWS];
        private final double[] most = new double[ROWS];

        /** Takes a batch that has just been filled. The pass goes on after a row outside the terms, so its length tells nothing. */
        public void add(PathBatch batch) {
            if (!batch.predict()) {
                own.outsideTerms = true;
                return;
            }
            own.anyRow = true;
            gradients.learnFrom(batch);
            if (terms.drift()) {
                own.totals.addDrift(batch, columns.designWidth(), terms.steadyRatio(), most);
                own.trace.add(most, batch.rows());
            }
            batch.compareWithLabels();
            if (terms.loss()) {
                own.totals.addLosses(batch.losses());
                batch.losses().envelope(least, most);
                own.leastLoss.add(least, batch.rows());
                own.mostLoss.add(most, batch.rows());
            }
            bound(batch);
            if (seeking) {
                seek(batch, least, most);
            }
            sums.add(batch);
        }

        /** The bounds hold both for the residuals that were computed and for those that the sums use. */
        private void bound(PathBatch batch) {
            PointValues values = batch.residuals();
            values.envelope(least, most);
            for (int row = 0; terms.misfit() > 0 && row < batch.rows(); row++) {
                double slack = terms.misfit() * values.weights()[row];
                least[row] = Math.max(0, least[row] - slack);
                most[row] += slack;
            }
            for (int row = 0; !own.anyResidual && row < batch.rows(); row++) {
                own.anyResidual = most[row] > 0;
            }
            own.bounds.add(batch, least, most);
            own.rawBounds.add(batch, least, most);
        }

        /** Parts finish one after another. */
        public void finish() {
            sums.finish();
            tallies.merge(own);
        }
    }

    /** Gathers what needs only the first rows, as a rule. All threads add to the same, since one each would multiply the work. */
    private synchronized void seek(PathBatch batch, double[] least, double[] most) {
        for (int row = 0; row < batch.rows() && witnesses.size() < witnessesFor(rules); row++) {
            if (least[row] > 0) {
                witnesses.add(new Witness(batch.copyOf(row), least[row]));
            }
        }
        boolean open = pairs.add(batch, most);
        open |= residuals.add(batch.residuals(), batch.rows());
        open |= losses.add(batch.losses(), batch.rows());
        seeking = open || witnesses.size() < witnessesFor(rules);
    }

    /** Call it once every part has finished. */
    public PathEvidence concluded() {
        gradients.conclude();
        return this;
    }

    /** Adds the concluded evidence of a pass over other rows. */
    public void merge(PathEvidence other) {
        gradients.merge(other.gradients);
        tallies.merge(other.tallies);
        pairs.merge(other.pairs);
        residuals.merge(other.residuals);
        losses.merge(other.losses);
        other.witnesses.stream().limit(witnessesFor(rules) - witnesses.size()).forEach(witnesses::add);
    }
}
