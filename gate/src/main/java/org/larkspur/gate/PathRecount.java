package org.larkspur.gate;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.kernels.path.PathBatch;
import org.larkspur.kernels.path.PointValues;

/** Counts every term of the cells that a {@link PathCertificate} left in doubt. Their values then come from these terms too. */
public final class PathRecount {
    /** In place of a column of the answer. */
    static final int IMPLIED = -1;

    /** In place of a place in a batch's rows. */
    static final int LOSS = -1;

    private final transient PathColumns columns;
    private final transient List<Doubt> doubts;
    private final transient double[] factors = new double[ROWS];
    private final transient double[] terms = new double[ROWS];
    private final transient int[] rows = new int[ROWS];
    private final Counts[] counts;

    /** One column's cells at some points, and the column's own variety. */
    public record Doubt(int column, int place, int[] points) {
        /** The most heap that it takes to count. */
        public long bytes(Rules rules) {
            return (2L * points.length + 1) * CellEvidence.mostBytes(rules);
        }
    }

    /** @param raw the same cells without the column's shift, or none */
    private record Counts(Variety column, CellEvidence[] cells, CellEvidence[] raw) {}

    public PathRecount(Rules rules, PathColumns columns, List<Doubt> doubts) {
        this.columns = columns;
        this.doubts = doubts;
        counts = doubts.stream()
                .map(doubt -> new Counts(
                        new Variety(rules.threshold()),
                        evidence(rules, doubt.points().length),
                        evidence(rules, originOf(doubt) == 0 ? 0 : doubt.points().length)))
                .toArray(Counts[]::new);
    }

    private static CellEvidence[] evidence(Rules rules, int cells) {
        return Stream.generate(() -> new CellEvidence(rules.threshold()))
                .limit(cells)
                .toArray(CellEvidence[]::new);
    }

    private double originOf(Doubt doubt) {
        return doubt.place() == LOSS ? 0 : columns.origins()[doubt.place()];
    }

    /** Takes a batch that has just been filled. The first pass has found that its rows meet the terms. */
    public void add(PathBatch batch) {
        batch.predict();
        batch.compareWithLabels();
        for (int i = 0; i < counts.length; i++) {
            Doubt doubt = doubts.get(i);
            for (int row = 0; row < batch.rows(); row++) {
                factors[row] = doubt.place() == LOSS ? 1 : batch.cell(row, doubt.place());
            }
            counts[i].column().add(factors, 0, 1, batch.rows());
            count(batch, doubt, 0, counts[i].cells());
            count(batch, doubt, originOf(doubt), counts[i].raw());
        }
    }

    /** Most doubts are of rare flags, so the rows in which the column is zero are only counted. */
    private void count(PathBatch batch, Doubt doubt, double origin, CellEvidence[] cells) {
        PointValues values = doubt.place() == LOSS ? batch.losses() : batch.residuals();
        int taken = 0;
        for (int row = 0; row < batch.rows(); row++) {
            if (factors[row] != origin) {
                rows[taken++] = row;
            }
        }
        for (int cell = 0; cell < cells.length; cell++) {
            int first = doubt.points()[cell] * ROWS;
            for (int i = 0; i < taken; i++) {
                int row = rows[i];
                terms[i] = (factors[row] - origin) * (values.unweighted()[first + row] * values.weights()[row]);
            }
            if (taken > 0) {
                cells[cell].add(terms, taken);
            }
            if (taken < batch.rows()) {
                cells[cell].variety().add(0, batch.rows() - taken);
            }
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(PathRecount other) {
        for (int i = 0; i < counts.length; i++) {
            counts[i].column().merge(other.counts[i].column());
            merge(counts[i].cells(), other.counts[i].cells());
            merge(counts[i].raw(), other.counts[i].raw());
        }
    }

    private static void merge(CellEvidence[] totals, CellEvidence[] more) {
        IntStream.range(0, totals.length).forEach(cell -> totals[cell].merge(more[cell]));
    }

    public void present(ReleaseGate gate) {
        for (int i = 0; i < counts.length; i++) {
            Doubt doubt = doubts.get(i);
            if (doubt.column() == IMPLIED) {
                Arrays.stream(counts[i].cells()).forEach(gate::implied);
                continue;
            }
            gate.operand(counts[i].column());
            for (int cell = 0; cell < doubt.points().length; cell++) {
                CellEvidence evidence = counts[i].cells()[cell];
                if (!Double.isFinite(evidence.sum())) {
                    gate.refuse(Optional.of(Refusal.OUTSIDE_TERMS));
                }
                gate.sum(columns.cell(doubt.points()[cell], doubt.column()), evidence);
            }
            Arrays.stream(counts[i].raw()).forEach(gate::implied);
        }
    }
}
