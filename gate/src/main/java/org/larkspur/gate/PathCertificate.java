package org.larkspur.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.CoarseBounds;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.kernels.path.TermBounds;

/**
 * Proves that the cells of a logistic path obey rules 3 to 5, as the gradient and the loss at each point would have to by
 * themselves. It refuses only on exact counts. A cell that it cannot prove is counted by a {@link PathRecount}.
 *
 * <ul>
 *   <li>Rules 3 and 4 are proved for a column at all points at once. A row's term is no smaller than under its least
 *       residual, and no larger than under its greatest. If the terms beyond the 49 largest add up to anything, there are 50.
 *   <li>Rule 5 is proved for each cell, by pairs of unequal terms.
 * </ul>
 */
public final class PathCertificate {
    private final PathEvidence evidence;
    private final PathEvidence.Tallies tallies;
    private final PathColumns columns;
    private final Rules rules;
    private final ReleaseGate gate;
    private final int points;
    private final List<PathRecount.Doubt> doubts = new ArrayList<>();

    private PathCertificate(PathEvidence evidence, ReleaseGate gate) {
        this.evidence = evidence;
        this.gate = gate;
        tallies = evidence.tallies;
        columns = evidence.columns;
        rules = evidence.rules;
        points = columns.shape().count();
    }

    /** Hands the gate every cell that is proved, and returns the others. */
    public static List<PathRecount.Doubt> present(PathEvidence evidence, ReleaseGate gate) {
        return new PathCertificate(evidence, gate).present();
    }

    private List<PathRecount.Doubt> present() {
        if (tallies.outsideTerms) {
            gate.refuse(Optional.of(Refusal.OUTSIDE_TERMS));
            return List.of();
        }
        judgeVectors(evidence.residuals);
        judgeVectors(evidence.losses);
        IntStream.range(0, columns.lossColumn()).forEach(this::presentGradients);
        columns.implied().stream()
                .filter(place -> !isSpread(tallies.bounds, place))
                .forEach(place -> doubts.add(new PathRecount.Doubt(PathRecount.IMPLIED, place, allPoints())));
        presentLosses();
        presentDrifts();
        return doubts;
    }

    private void judgeVectors(PathEvidence.Vectors vectors) {
        if (Arrays.stream(vectors.factors()).anyMatch(factor -> factor.narrow(rules))) {
            gate.refuse(Optional.of(Refusal.NARROW_FILTER));
        }
        Arrays.stream(vectors.varieties()).forEach(gate::operand);
    }

    private void presentGradients(int column) {
        int place = columns.shape().places()[column];
        boolean spread = isSpread(tallies.bounds, place)
                && (columns.origins()[place] == 0 || isSpread(tallies.rawBounds, place));
        // Such a column's terms are as varied as the residuals, which have been judged.
        boolean constant =
                columns.constant().get(place) || evidence.pairs.onlyValue(place).isPresent();
        long rows = hasNoTerms(tallies.bounds, place) ? 0 : rules.threshold();
        IntStream.Builder doubtful = IntStream.builder();
        for (int point = 0; point < points; point++) {
            if (spread && (constant || rows == 0 || evidence.pairs.varied(point, place))) {
                admit(point, column, evidence.gradients.sum(point, place), rows);
            } else {
                doubtful.add(point);
            }
        }
        int[] left = doubtful.build().toArray();
        if (left.length > 0 || !(constant || !tallies.anyRow || evidence.pairs.variedByItself(place))) {
            doubts.add(new PathRecount.Doubt(column, place, left));
        }
    }

    private boolean hasNoTerms(TermBounds bounds, int place) {
        return !tallies.anyResidual || evidence.pairs.onlyValue(place).orElse(Double.NaN) == bounds.origin(place);
    }

    /** Rules 3 and 4, at every point. */
    private boolean isSpread(TermBounds bounds, int place) {
        double leading = bounds.mostOf(place, rules.leadingRows());
        return hasNoTerms(bounds, place)
                || (Double.isFinite(leading)
                        && !rules.dominated(bounds.mostOf(place, 2), bounds.leastWithout(place, 0))
                        && (isRest(bounds.leastWithout(place, rules.leadingRows()), leading)
                                || isRest(restOfWitnesses(place, bounds.origin(place)), leading)));
    }

    private boolean isRest(double rest, double leading) {
        return rest > 0 && !rules.concentrated(leading, rest, Long.MAX_VALUE);
    }

    /** For a column with heavy tails, whose squares say little. */
    private double restOfWitnesses(int place, double origin) {
        LargestTerms terms = new LargestTerms(Math.max(1, rules.leadingRows()));
        evidence.witnesses.forEach(row -> terms.add(Math.abs(row.cells()[place] - origin) * row.least()));
        return terms.rest();
    }

    private void presentLosses() {
        CellEvidence least = tallies.leastLoss;
        CellEvidence most = tallies.mostLoss;
        if (most.contributing() == 0
                || (most.finite()
                        && !rules.dominated(most.twoLargest(), least.mass())
                        && isRest(least.rest(), most.leading()))) {
            IntStream.range(0, points)
                    .forEach(point ->
                            admit(point, columns.lossColumn(), tallies.totals.loss(point), least.contributing()));
        } else {
            doubts.add(new PathRecount.Doubt(columns.lossColumn(), PathRecount.LOSS, allPoints()));
        }
    }

    /** A drift may rest on few rows, so only its schedule leaves. That tells the trace roughly, which is judged as a sum. */
    private void presentDrifts() {
        gate.implied(tallies.trace);
        double[] rises = CoarseBounds.driftSchedule(tallies.totals.rises(), tallies.trace.sum());
        double[] falls = CoarseBounds.driftSchedule(tallies.totals.falls(), tallies.trace.sum());
        for (int point = 0; point < points; point++) {
            admit(point, columns.lossColumn() + 1, rises[point], tallies.trace.contributing());
            admit(point, columns.lossColumn() + 2, falls[point], tallies.trace.contributing());
        }
    }

    private void admit(int point, int column, double value, long rows) {
        if (!Double.isFinite(value)) {
            gate.refuse(Optional.of(Refusal.OUTSIDE_TERMS));
        }
        gate.admit(columns.cell(point, column), value, rows);
    }

    private int[] allPoints() {
        return IntStream.range(0, points).toArray();
    }
}
