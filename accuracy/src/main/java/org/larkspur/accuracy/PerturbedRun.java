package org.larkspur.accuracy;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.language.Rounding;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.LiveValue;

/** A run of the script that rounds otherwise: within rows, in the sums over rows, and at the centre. */
final class PerturbedRun {
    private final Function<Rounding, PlannedRun> start;
    private final Noise noise;
    private final boolean thorough;
    private final CentralRounding centre;
    private final RowPerturbation rows;
    private final PlannedRun run;
    private final double amplification;
    private List<Round.Request> asked = List.of();
    private LarkspurException failure;

    /** @param thorough whether amplified runs go with it, which can tell a true zero from a rounded one */
    PerturbedRun(Function<Rounding, PlannedRun> start, Noise noise, boolean thorough) {
        this(start, noise, thorough, new CentralRounding(noise, thorough ? 0 : noise.side()), noise.amplification());
    }

    private PerturbedRun(
            Function<Rounding, PlannedRun> start,
            Noise noise,
            boolean thorough,
            CentralRounding centre,
            double amplification) {
        this.start = start;
        this.noise = noise;
        this.thorough = thorough;
        this.centre = centre;
        this.rows = new RowPerturbation(
                new Perturbation(noise.draw() % Perturbation.DRAWS, noise.amplified(), false), thorough);
        this.run = start.apply(centre);
        this.amplification = amplification;
    }

    /** This run over again, but for the close calls. It is the furthest that a draw could go, and so needs no margin. */
    PerturbedRun deciding(Map<Rounding.Test, RoundingRange> closeCalls, int side) {
        return new PerturbedRun(start, noise, thorough, centre.deciding(closeCalls, side), Drift.MARGIN);
    }

    CentralRounding centre() {
        return centre;
    }

    /** A failure waits until the script's own run has ended, since that may yet fail for a plainer reason. */
    List<Round.Request> requests(Asker asker) {
        try {
            List<Question> questions = failure == null ? run.questions() : List.of();
            asked = questions.stream()
                    .map(question -> new Round.Request(rows.apply(question), asker, question))
                    .toList();
        } catch (LarkspurException e) {
            failure = e;
            asked = List.of();
        }
        return asked;
    }

    void answer(Function<Question, Combined> replies) {
        if (failure == null) {
            run.answer(asked.stream()
                    .map(request -> replies.apply(request.question())
                            .perturbed(noise.of(request.question().fragment())))
                    .toList());
        }
    }

    Drift.PerturbedResult result() {
        if (failure != null) {
            throw Drift.failedByRounding(failure);
        }
        return new Drift.PerturbedResult(run.result(), amplification);
    }

    Collection<LiveValue> liveRows() {
        return failure == null ? rows.formsOf(run.liveRows()) : List.of();
    }
}
