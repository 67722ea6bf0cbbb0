package org.larkspur.accuracy.proof;

import java.util.function.ToDoubleFunction;
import org.larkspur.planner.loops.LogisticModel;

/**
 * Proves a radius for each turn of a descent that is given the gradients of an {@link EvaluatedPath}. It bounds the distance between
 * the evaluated points and those of the exact run. The evaluated points miss the recurrence by the second differences of their gaps,
 * which are known, so a poor guess only makes the radius wide.
 */
public final class DescentBound extends LoopErrors {
    static final String LONG_STEP = "its step is too long for its columns to be proven stable";

    /** Half of the most that the sigmoid's slope changes by, for each unit of the score. */
    private static final double BEND = 0.05;

    /** Covers the rounding of the bounds' own arithmetic, and products of errors that are left out. */
    static final double MARGIN = 1.001;

    private final Recurrence rule;
    private final Curvature rows;
    private final EvaluatedPath path;
    private final double mostScore;
    private final double steepest;
    private final double stiffest;
    private final double steadyRatio;
    private ReplyErrors replies;
    private Recurrence.Expectation expected;
    private Energy energy;
    private EvaluatedPath.SlopeChange drift = EvaluatedPath.SlopeChange.NONE;
    private int lastPoint;
    private double lastStep;
    private Course gaps;
    private Course points;
    private double radius;
    private double lengthOfNextGap;
    private double widestGap;
    private double longestPoint;

    /** The last gradient's error beyond what the Hessian makes of its point's error. */
    private double miss;

    /** @param mostScore what the sites have confirmed that no score exceeds */
    public DescentBound(Recognition loop, Curvature rows, EvaluatedPath path, double mostScore) {
        this.rule = loop.recurrence();
        this.rows = rows;
        this.path = path;
        this.mostScore = mostScore;
        this.steepest = steepest(loop, rows);
        this.stiffest = stiffest(loop, rows);
        this.steadyRatio = steadyRatio(loop, rows);
        this.expected = rule.start();
        this.gaps = Course.START;
        this.points = Course.START;
    }

    private static double steepest(Recognition loop, Curvature rows) {
        return rows.largest() / 4 + loop.recurrence().largestRidge();
    }

    private static double stiffest(Recognition loop, Curvature rows) {
        return MARGIN * loop.largestStep() * steepest(loop, rows);
    }

    /** A row's slope may be so much smaller than its next at no cost to the proof. Zero if slopes do not matter. */
    public static double steadyRatio(Recognition loop, Curvature rows) {
        if (loop.recurrence().momentum() == 0) {
            return 0;
        }
        double ratio = 1 / Energy.freeRise(loop.recurrence(), stiffest(loop, rows));
        Unproved.unless(ratio > 0 && ratio < 1, LONG_STEP);
        return ratio;
    }

    /** Its forms differ only in their masks, which round nothing. */
    @Override
    void describe(LogisticModel model, RowErrors errors) {
        replies = replies == null ? new ReplyErrors(model, rows, errors) : replies;
    }

    @Override
    double gradientAt(Point point) {
        boolean first = energy == null;
        gaps = gaps.then(gapAt(point), rule.momentum());
        points = points.then(point.value().values(), rule.momentum());
        double reach = path.reach(point.number());
        double rounding = Norms.PLACE * (reach + 2 * gaps.length());
        double apart = ofGap(Course::length) + rounding;

        double step = expected.stepTo(point.error());
        // A gap's rounding is in this turn's second difference, and in those of the next two.
        energy = after(point.error(), step, ofGap(Course::surprise) + 4 * rounding);
        expected = expected.after(point.error(), step, sources.count());
        drift = rule.momentum() == 0 ? drift : path.drift(first ? point.number() : lastPoint, point.number());
        lastPoint = point.number();
        lastStep = step;
        lengthOfNextGap = ofGap(Course::lengthOfNext) + 3 * rounding;

        double error = energy.error();
        radius = error + apart;
        double ofReply = ofReply(point, radius, reach);
        miss = ofReply + rule.largestRidge() * apart + BEND * rows.longestRow() * rows.largest() * error * error;
        return MARGIN * (ofReply + rows.largest() / 4 * error);
    }

    private double[] gapAt(Point point) {
        double[] gap = path.gap(point.number(), point.value());
        widestGap = Math.max(widestGap, Norms.of(gap));
        longestPoint = Math.max(longestPoint, Norms.of(point.value().values()));
        return gap;
    }

    /** The furthest that a reply was taken from the point that the script asked for, relative to its longest point. */
    public double stray() {
        return widestGap == 0 ? 0 : widestGap / longestPoint;
    }

    /** Rounded scales add a fixed multiple of the point to its gap. */
    private double ofGap(ToDoubleFunction<Course> measure) {
        return (1 + replies.ofScales()) * measure.applyAsDouble(gaps)
                + replies.ofScales() * measure.applyAsDouble(points);
    }

    private double ofReply(Point point, double within, double reach) {
        return replies.ofGradient(point.value().values(), path.gradient(point.number()), within, reach, path.misfit());
    }

    private Energy after(LinearError next, double step, double ofGaps) {
        double defect = MARGIN * (expected.defect(next, step, sources) + ofGaps);
        if (energy == null) {
            return Energy.atStart(defect);
        }
        double lengthened = steadyRatio == 0 ? 0 : Math.max(0, step - lastStep) / steadyRatio;
        double rise = Math.min(step * steepest, step * drift.rises() + lengthened * steepest);
        double fall = Math.min(lastStep * steepest, step * drift.falls() + Math.max(0, lastStep - step) * steepest);
        return energy.after(new Energy.Turn(step * steepest, rise, fall, MARGIN * step * miss, defect), rule, stiffest);
    }

    @Override
    double lossAt(Point point) {
        double reach = path.reach(point.number());
        double apart = point.radius() + Norms.of(gapAt(point)) + (Norms.PLACE + replies.ofScales()) * reach;
        double slope = Norms.of(path.gradient(point.number())) + ofReply(point, apart, reach);
        return MARGIN * replies.ofLoss(point.value().values(), slope, apart, reach, mostScore);
    }

    /** The value is taken for the next point, or for a multiple of the last one, whichever leaves less over. */
    @Override
    double radiusOf(LinearError error) {
        double asNext = after(error, expected.stepTo(error), 0).error() + lengthOfNextGap;
        LinearError last = expected.point();
        double share = error.multipleOf(sources.ofGradient(0), error.firstGroup())
                / last.multipleOf(sources.ofGradient(0), error.firstGroup());
        if (!Double.isFinite(share)) {
            return asNext;
        }
        double rest = error.distance(share, last, sources) + 2 * Norms.PLACE * Math.abs(share) * last.length(sources);
        return Math.min(asNext, MARGIN * (Math.abs(share) * radius + rest));
    }
}
