package org.larkspur.gate.joint;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.kernels.ring.Reach;

/** Certifies a gradient. Its floor is on the residuals. */
final class ScoreSurvey implements PassSurvey {
    private final JoinedColumns table;
    private final boolean lends;
    private final CurveFloor curve = new CurveFloor();
    private final CurveFloor[] terms;

    /** One over each column's unit. Those are powers of two, so this is exact. */
    private final double[] perUnit;

    private final Variety scores;
    private final Variety residuals;
    private double peak;
    private boolean hasRows;
    private boolean hasOtherLabels;

    ScoreSurvey(JoinedColumns table, boolean lends) {
        this.table = table;
        this.lends = lends;
        this.terms =
                Stream.generate(CurveFloor::new).limit(table.columns.size()).toArray(CurveFloor[]::new);
        this.perUnit =
                table.columns.stream().mapToDouble(column -> 1 / column.unit()).toArray();
        this.scores = new Variety(table.rules.threshold());
        this.residuals = new Variety(table.rules.threshold());
    }

    @Override
    public void measureNext(ScoreReader reader) {
        double score = reader.next();
        if (!reader.inCohort()) {
            return;
        }
        hasRows = true;
        double label = reader.label();
        hasOtherLabels |= label != 0 && label != 1;
        peak = Math.max(peak, Math.abs(score));
        if (Double.isFinite(score)) {
            double floor = floorAt(reader);
            scores.add(score, 1);
            residuals.add(label == 1 ? -floor : floor, 1);
            curve.add(floor);
            for (int col = 0; col < terms.length; col++) {
                terms[col].add(floor * sizeOfCell(reader, col));
            }
        }
    }

    @Override
    public Reach reach() {
        if (hasOtherLabels) {
            throw Declined.because(Refusal.LABEL_NOT_BINARY);
        } else if (table.rules.nearlyConstant(scores) || (lends && table.rules.nearlyConstant(residuals))) {
            throw Declined.because(Refusal.NEARLY_CONSTANT);
        }
        return Reach.holding(lends && Double.isFinite(peak) ? 0 : peak)
                .orElseThrow(() -> Declined.because(Refusal.SCORE_OUT_OF_RANGE));
    }

    @Override
    public boolean isEmpty() {
        return !hasRows;
    }

    @Override
    public List<Long> shown(long all) {
        return curve.shown(table.rules, all);
    }

    @Override
    public double floorAt(ScoreReader row) {
        double score = row.score();
        if (!row.inCohort()) {
            return 0;
        }
        return lends
                ? Math.abs(table.factorAt(row, -1)) / (1 + Math.exp(row.label() == 1 ? score : -score))
                : Math.exp(-Math.abs(score));
    }

    /** Rule 4 for each of this site's columns. No weighted residual exceeds 1. */
    @Override
    public List<Doubt> doubts(MagnitudeBound peers, long all) {
        List<Doubt> doubts = new ArrayList<>();
        Rules rules = table.rules;
        for (int col = 0; col < terms.length; col++) {
            JoinedColumns.Column column = table.columns.get(col);
            MagnitudeBound own = terms[col].fine();
            boolean passes = own.massBeyond(
                            2, peers, all, rest -> !rules.dominated(column.twoLargest(), column.twoLargest() + rest))
                    && own.massBeyond(
                            rules.leadingRows(),
                            peers,
                            all,
                            rest -> rest > 0 && !rules.concentrated(column.leading(), rest, column.nonZero()));
            if (column.nonZero() > 0 && !passes) {
                int doubted = col;
                doubts.add(Doubt.ofCell(
                        row -> floorAt(row) * sizeOfCell(row, doubted),
                        own,
                        peers,
                        column.twoLargest(),
                        column.leading(),
                        rules,
                        all));
            }
        }
        return doubts;
    }

    private double sizeOfCell(ScoreReader row, int col) {
        return Math.abs(row.cell(col)) * perUnit[col];
    }
}
