package org.larkspur.accuracy.proof;

import org.larkspur.planner.loops.LogisticAggregate;

/** A loss at the loop's coefficients over other rows than the loop's own, with what the sites found there. */
@SuppressWarnings("ArrayRecordComponent")
public record HeldOutLoss(LogisticAggregate aggregate, Curvature rows, double[] gradient, double loss) {

    /** How far the exact run's loss may be from this one. */
    double radius(LoopValues.Vector at, RowErrors errors) {
        ReplyErrors replies = new ReplyErrors(aggregate.model(), rows, errors);
        double[] point = at.value().values();
        double reach = Norms.of(point);
        double apart = at.radius() + (Norms.PLACE + replies.ofScales()) * reach;
        double slope = Norms.of(gradient) + replies.ofGradient(point, gradient, apart, reach, 0);
        return DescentBound.MARGIN * replies.ofLoss(point, slope, apart, reach, aggregate.mostScore());
    }
}
