package org.larkspur.prediction.runtime;

import java.util.Optional;
import org.larkspur.accuracy.Combined;

/** An aggregate's value at one point. It is the sites' own, or is predicted and carries the errors that it may have. */
record PointReply(AggregateModel.Point point, Combined.Summed reply) {
    /** Empty if the sites' reply is a refusal, or is not finite. */
    static Optional<PointReply> trueAt(AggregateModel.Point point, Combined reply) {
        return AnsweredQuestion.totalOf(reply).map(total -> new PointReply(point, new Combined.Summed(total)));
    }
}
