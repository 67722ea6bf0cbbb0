package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.prediction.surrogate.Novelty;
import org.larkspur.prediction.surrogate.RowDistribution;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * Decides whether a predicted path damps errors, and how exact its gradients must be.
 *
 * @param rounds how many of the run's rounds the {@link Recurrence} explains. The others cannot be predicted.
 * @param sensitivity the relative error that an output may get from gradients whose errors have a norm of 1
 */
record Stability(SmoothLoop loop, List<Move> moves, int rounds, double sensitivity) {
    /** Three times the margin by which the accuracy check multiplies a perturbed run's distance. */
    private static final double MARGIN = 90;

    /** The sites would hardly confirm that no score moves by more than this many standard deviations beyond the mean. */
    private static final double FEWEST_DEVIATIONS = 3;

    private static final double MOST_DEVIATIONS = 1e4;
    private static final int BISECTIONS = 12;

    /** The steps at which the sites confirm how far scores move. The others are nearly combinations of these. */
    private static final int CONFIRMED_STEPS = 12;

    /** @param curvature roughly the gradient's */
    static Stability of(PredictedRun run, SmoothLoop loop, double curvature, LoopShortcuts.Context context)
            throws InterruptedException {
        Recurrence recurrence = new Recurrence(loop, curvature, context.start(), context.random());
        for (List<AnsweredQuestion> round : run.rounds()) {
            if (!recurrence.follow(round)) {
                break;
            }
        }
        double ofOutputs = run.result().map(recurrence::sensitivityOf).orElse(0.0);
        recurrence.close();
        // The accuracy check's errors are random, and add up to less than steady ones.
        double ofCoefficients = driftOf(recurrence.steps()) * Math.max(3, MARGIN / Math.sqrt(run.iterations()));
        return new Stability(
                loop,
                movesOf(recurrence.steps(), loop.design().rows()),
                recurrence.rounds(),
                Math.max(ofCoefficients, MARGIN * ofOutputs));
    }

    /** The accuracy check has the last word, and this is what should satisfy it. */
    double tolerableError(AggregateModel gradient, double tolerance) {
        return tolerance / sensitivity * Math.abs(gradient.aggregate.sideFactor());
    }

    /** Whether errors are bounded, provided that the rows turn out to meet the {@link #conditions}. */
    boolean mayHoldUnder(double curvature) {
        return holds(curvature, FEWEST_DEVIATIONS);
    }

    /**
     * With momentum, the bound depends on how far any row's score moves in a step. The centre knows only the moves' mean and
     * spread. So it finds the longest moves that the bound allows, and the sites confirm that no row's is longer.
     */
    List<RowExpr> conditions(double curvature) {
        double deviations = FEWEST_DEVIATIONS;
        double tooMany = MOST_DEVIATIONS;
        for (int i = 0; i < BISECTIONS; i++) {
            double middle = Math.sqrt(deviations * tooMany);
            if (holds(curvature, middle)) {
                deviations = middle;
            } else {
                tooMany = middle;
            }
        }
        List<double[]> scaled = new ArrayList<>();
        for (Move move : moves) {
            if (move.step.update().hasMomentum() && move.longest(deviations) > 0) {
                double harmless = ErrorGrowth.harmlessChange(move.step.update(), curvature) / loop.bend();
                scaled.add(Vectors.scaled(1 / Math.max(harmless, move.longest(deviations)), move.ofCoefficients));
            }
        }
        return Novelty.spanning(scaled, CONFIRMED_STEPS).stream()
                .map(move -> loop.design().scoreOf(move).map(UnaryOp.ABS).zip(BinaryOp.LESS_OR_EQUAL, RowExpr.ONE))
                .toList();
    }

    /** One step's change in the coefficients, and the mean and standard deviation of that in the rows' scores. */
    record Move(Recurrence.Step step, double[] ofCoefficients, double mean, double deviation) {
        double longest(double deviations) {
            return Math.abs(mean) + deviations * deviation;
        }
    }

    private static List<Move> movesOf(List<Recurrence.Step> steps, RowDistribution rows) {
        return steps.stream()
                .map(step -> {
                    double[] move = Vectors.plus(step.to(), -1, step.from());
                    double variance = step.update().hasMomentum() ? rows.varianceOf(move) : 0;
                    return new Move(step, move, Vectors.dot(rows.mean(), move), Math.sqrt(variance));
                })
                .toList();
    }

    private boolean holds(double curvature, double deviations) {
        ErrorGrowth growth = new ErrorGrowth(curvature);
        double bend = loop.bend();
        moves.forEach(move -> growth.add(move.step, bend * move.longest(deviations)));
        return growth.isBounded();
    }

    /** How far a steady error of 1 in the gradient takes the coefficients if nothing pulls them back, relatively. */
    private static double driftOf(List<Recurrence.Step> steps) {
        double deviation = 0;
        double last = 0;
        double furthest = 0;
        double reach = 0;
        for (Recurrence.Step step : steps) {
            Update update = step.update();
            double move = update.momentum() * (deviation - last) - update.shrink() * deviation - update.stepSize();
            last = deviation;
            deviation += move;
            furthest = Math.max(furthest, Math.abs(deviation));
            reach = Math.max(reach, Vectors.norm(step.to()));
        }
        return furthest == 0 ? 0 : furthest / reach;
    }
}
