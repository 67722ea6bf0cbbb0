package org.larkspur.prediction.runtime;

import java.util.List;
import java.util.Optional;
import org.larkspur.planner.Question;

/** A loop that is being stepped, and so far cannot have amplified errors. Its perturbed runs need not reach the sites. */
final class SteppedLoop {
    private final SmoothLoop loop;
    private final Recurrence recurrence;
    private final ErrorGrowth growth;
    private int judged;

    SteppedLoop(SmoothLoop loop, double curvature, LoopShortcuts.Context context) {
        this.loop = loop;
        this.recurrence = new Recurrence(loop, curvature, context.start(), context.random());
        this.growth = new ErrorGrowth(curvature);
        context.past().forEach(this::follow);
    }

    Optional<AggregateModel.Point> gradientAt(Question question) {
        return loop.ownPoint(question).filter(point -> point.model().isGradient());
    }

    /** Takes the own run's next round. Returns whether the loop is stable up to its questions; once not, never again. */
    boolean follow(List<AnsweredQuestion> round) {
        boolean explained = recurrence.follow(round);
        // The sites are not asked how far the scores move, so a step with momentum always fails the bound.
        for (; judged < recurrence.steps().size(); judged++) {
            growth.add(recurrence.steps().get(judged), Double.POSITIVE_INFINITY);
        }
        return explained && growth.isBounded();
    }

    void close() throws InterruptedException {
        recurrence.close();
    }
}
