package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Rounding;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.kept.LiveValue;

/** A run of the script in which every reply, and the arithmetic at the centre, is disturbed in its last bits. */
final class PerturbedRun {
    private final PlannedRun run;
    private final Noise noise;
    private final PerturbationSettings settings;
    private final double amplification;
    private List<Question> asked = List.of();
    private LarkspurException failure;

    PerturbedRun(Function<Rounding, PlannedRun> start, Noise noise, PerturbationSettings settings) {
        this(start, noise, settings, noise.loudness());
    }

    private PerturbedRun(
            Function<Rounding, PlannedRun> start, Noise noise, PerturbationSettings settings, double amplification) {
        this.run = start.apply(settings);
        this.noise = noise;
        this.settings = settings;
        this.amplification = amplification;
    }

    /** This run over again, but for the close calls. It is the furthest that a draw could go, and so needs no margin. */
    PerturbedRun deciding(
            Function<Rounding, PlannedRun> start, Map<Rounding.Test, RoundingRange> closeCalls, int side) {
        return new PerturbedRun(start, noise, settings.deciding(closeCalls, side), Drift.MARGIN);
    }

    Comparisons comparisons() {
        return settings.comparisons();
    }

    /** A failure waits until the script's own run has ended, since that may yet fail for a plainer reason. */
    List<Question> questions() {
        try {
            asked = failure == null ? run.questions() : List.of();
        } catch (LarkspurException e) {
            failure = e;
            asked = List.of();
        }
        return asked;
    }

    void answer(Function<Question, Combined> replies) {
        if (failure == null) {
            List<Reply> perturbed = new ArrayList<>();
            asked.forEach(question -> perturbed.add(replies.apply(question).perturbed(noise.of(question.fragment()))));
            run.answer(perturbed);
        }
    }

    Drift.PerturbedResult result() {
        if (failure != null) {
            throw Drift.failedByRounding(failure);
        }
        return new Drift.PerturbedResult(run.result(), amplification);
    }

    Collection<LiveValue> liveRows() {
        return failure == null ? run.liveRows() : List.of();
    }
}
