package org.larkspur.gate.joint;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.SharedWaves;

/**
 * Certifies {@link ScoreWaves}. Each row of a class adds a point of the unit circle to each of its harmonics, so none dominates. But if
 * the other rows all had one position, a few would stand out. So the score must vary, and must not lie where the sigmoid is flat. The
 * floor is on the sigmoid's slope, which at a + b is at least the slope at a times exp(-|b|).
 *
 * <p>So many harmonics also determine as many heaps of equal scores, with their places and their rows. Where the lender's part has
 * no more values than that in a class, the rows with a rare part of the partner's must be enough to hide one another, or be none.
 */
final class WaveSurvey implements PassSurvey {
    /** Beyond this score the slope is under a hundredth of its greatest. */
    private static final double FLAT = 6;

    /** Scores count as different only in different cells of this size, since a narrow cluster is as good as a heap. */
    private static final double CELL = 1.0 / 64;

    private static final int CELLS = (int) (2 * FLAT / CELL) + 1;

    private final Rules rules;
    private final boolean lends;
    private final int harmonics;
    private final CurveFloor slopes = new CurveFloor();

    /** By class. The partner has only the first. */
    private final List<Variety> scores;

    private final long[][] rowsByCell = new long[2][CELLS];
    private final long[] counts = new long[2];
    private final long[] sloping = new long[2];
    private long leftOut;
    private double peak;
    private boolean hasOtherLabels;

    WaveSurvey(Rules rules, boolean lends, int harmonics) {
        this.rules = rules;
        this.lends = lends;
        this.harmonics = harmonics;
        this.scores = List.of(new Variety(rules.threshold()), new Variety(rules.threshold()));
    }

    @Override
    public void measureNext(ScoreReader reader) {
        double score = reader.next();
        if (!reader.inCohort()) {
            leftOut++;
            return;
        }
        double label = reader.label();
        hasOtherLabels |= label != 0 && label != 1;
        peak = Math.max(peak, Math.abs(score));
        if (Double.isFinite(score)) {
            int of = label == 1 ? 1 : 0;
            rowsByCell[of][(int) ((Math.clamp(score, -FLAT, FLAT) + FLAT) / CELL)]++;
            scores.get(of).add(score, 1);
            counts[of]++;
            sloping[of] += Math.abs(score) <= FLAT ? 1 : 0;
            slopes.add(floorAt(reader));
        }
    }

    @Override
    public Reach reach() {
        if (hasOtherLabels) {
            throw Declined.because(Refusal.LABEL_NOT_BINARY);
        }
        Reach reach = Reach.holding(lends && Double.isFinite(peak) ? 0 : peak)
                .orElseThrow(() -> Declined.because(Refusal.SCORE_OUT_OF_RANGE));
        // With as many sums as people, their scores could be solved for.
        long least = Math.max(rules.threshold(), (SharedWaves.cellsOfAClass(harmonics) + 1L) * rules.rowsPerPerson());
        for (int of = 0; of < scores.size(); of++) {
            long rows = counts[of];
            if (rows > 0 && rows < least) {
                throw Declined.because(Refusal.FEW_ROWS_IN_CELL);
            } else if (rules.nearlyConstant(scores.get(of))) {
                throw Declined.because(Refusal.NEARLY_CONSTANT);
            } else if (2 * sloping[of] < rows) {
                throw Declined.because(Refusal.UNCERTIFIED_SUM);
            }
        }
        return reach;
    }

    @Override
    public boolean isEmpty() {
        return counts[0] + counts[1] == 0;
    }

    @Override
    public List<Long> shown(long all) {
        return slopes.shown(rules, all);
    }

    @Override
    public double floorAt(ScoreReader row) {
        double odds = row.inCohort() ? Math.exp(-Math.abs(row.score())) : 0;
        return lends ? Math.min(1, 4 * odds / ((1 + odds) * (1 + odds))) : odds;
    }

    @Override
    public List<Doubt> doubts(MagnitudeBound peers, long all) {
        List<Doubt> doubts = new ArrayList<>();
        MagnitudeBound own = slopes.fine();
        if (!isEmpty() && !(own.spreads(peers, rules, all) && own.hasRest(peers, rules, all, all))) {
            doubts.add(Doubt.ofCell(this::floorAt, own, peers, 2, rules.leadingRows(), rules, all));
        }
        IntStream.range(0, counts.length)
                .filter(of -> lends && counts[of] > 0 && cellsOf(of).count() <= harmonics)
                .forEach(of -> doubts.add(new Doubt(
                        row -> row.inCohort() && row.label() == of ? 1 : 0,
                        Doubt.RARE_SCORES,
                        rules.threshold(),
                        !rules.few(rowsWithARareScore(of)))));
        return doubts;
    }

    private IntStream cellsOf(int label) {
        return IntStream.range(0, CELLS).filter(cell -> rowsByCell[label][cell] > 0);
    }

    /** If they are few, only a partner's part that varies can hide them. */
    private long rowsWithARareScore(int label) {
        return cellsOf(label)
                .filter(cell -> rules.few(rowsByCell[0][cell] + rowsByCell[1][cell]))
                .mapToLong(cell -> rowsByCell[label][cell])
                .sum();
    }

    /** The rows outside the cohort. */
    long leftOut() {
        return leftOut;
    }
}
