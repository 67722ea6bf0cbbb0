package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;

/**
 * A disturbed run of the script. While it stays very close to the script's own run, it need not be evaluated
 * everywhere: its aggregate is the script's, plus the difference at a few {@link SampleSites} scaled up to all rows.
 */
final class Twin {
    /** Thirty times closer than a refusal, so that whatever decides a verdict was evaluated at every site. */
    private static final double CLOSE = 1e-12;

    private final PlannedRun run;
    private final Noise noise;
    private final List<Asked> asked = new ArrayList<>();
    private LarkspurException failure;

    /** A question, and how it leans on one of the script's own if it does. */
    private record Asked(Question question, Question neighbour, SampleSites.Sample sample) {}

    Twin(PlannedRun run, Noise noise) {
        this.run = run;
        this.noise = noise;
    }

    void ask(RoundTrip trip, List<Question> primary, SampleSites samples) {
        List<Question> questions = nextQuestions();
        for (int i = 0; i < questions.size(); i++) {
            Question question = questions.get(i);
            Question neighbour = i < primary.size() ? primary.get(i) : null;
            Optional<SampleSites.Sample> sample = neighbour == null || trip.asksEverywhere(question)
                    ? Optional.empty()
                    : samples.standingIn(i, () -> Nearness.within(CLOSE, question.fragment(), neighbour.fragment()));
            sample.ifPresentOrElse(some -> trip.askAt(question, some.sites()), () -> trip.ask(question));
            asked.add(new Asked(question, neighbour, sample.orElse(null)));
        }
    }

    void answer(RoundTrip trip, Combine combine) {
        if (failure == null) {
            run.answer(asked.stream()
                    .map(one -> combined(one, trip, combine).replyToTwin(noise.of(one.question.fragment())))
                    .toList());
        }
        asked.clear();
    }

    AccuracyVerdict.Witness result() {
        if (failure != null) {
            throw AccuracyVerdict.failedByRounding(failure);
        }
        return new AccuracyVerdict.Witness(run.result(), noise.loudness());
    }

    Collection<RowExpr> liveRows() {
        return failure == null ? run.liveRows() : List.of();
    }

    private static Combined combined(Asked asked, RoundTrip trip, Combine combine) {
        if (asked.sample == null) {
            return combine.of(trip.answersTo(asked.question));
        }
        Combined base = combine.of(trip.answersTo(asked.neighbour));
        Partials own = trip.answersTo(asked.question, asked.sample.sites());
        if (!(base instanceof Combined.Summed(Total total)) || own.refusal().isPresent()) {
            return own.refusal().isPresent() ? combine.of(own) : base;
        }
        List<Matrix> mine = own.cells();
        List<Matrix> theirs =
                trip.answersTo(asked.neighbour, asked.sample.sites()).cells();
        double[] cells = total.sum().values().clone();
        for (int i = 0; i < cells.length; i++) {
            double difference = 0;
            for (int site = 0; site < mine.size(); site++) {
                difference += mine.get(site).values()[i] - theirs.get(site).values()[i];
            }
            cells[i] += asked.sample.scale() * difference;
        }
        return new Combined.Summed(
                new Total(new Matrix(total.sum().rows(), total.sum().cols(), cells), total.magnitudes()));
    }

    /** A failure waits until the script's own run has ended, since that may yet fail for a plainer reason. */
    private List<Question> nextQuestions() {
        try {
            return failure == null ? run.questions() : List.of();
        } catch (LarkspurException e) {
            failure = e;
            return List.of();
        }
    }
}
