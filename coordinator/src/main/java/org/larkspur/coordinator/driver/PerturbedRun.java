package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * A disturbed run of the script. While it stays very close to the script's own run, it need not be evaluated
 * everywhere: its aggregate is the script's, plus the difference at a few {@link SampleSites} scaled up to all rows.
 */
final class PerturbedRun {
    /** Thirty times closer than a refusal, so that whatever decides a verdict was evaluated at every site. */
    private static final double CLOSE = 1e-12;

    private static final long MOST_CELLS_REMEMBERED = 1 << 17;
    private static final int CELLS_OF_AN_ENTRY = 32;

    private final PlannedRun run;
    private final Noise noise;
    private final PerturbationSettings settings;
    private final double loudness;
    private final Map<Subject, Reply> replies;
    private final boolean late;
    private long cellsRemembered;
    private final List<Asked> asked = new ArrayList<>();
    private LarkspurException failure;

    /** A question, and how it leans on one of the script's own if it does. */
    private record Asked(Question question, Question neighbour, SampleSites.Sample sample) {}

    /** A scout's table is not the consortium's, though its fragment is the same. */
    private record Subject(Lineage fragment, int sites) {
        static Subject of(Question question) {
            return new Subject(question.fragment().lineage(), question.sites().size());
        }
    }

    PerturbedRun(Function<Rounding, PlannedRun> start, Noise noise, PerturbationSettings settings) {
        this.run = start.apply(settings);
        this.noise = noise;
        this.settings = settings;
        this.loudness = noise.loudness();
        this.replies = new HashMap<>();
        this.late = false;
    }

    private PerturbedRun(Function<Rounding, PlannedRun> start, PerturbedRun model, PerturbationSettings settings) {
        this.run = start.apply(settings);
        this.noise = model.noise;
        this.settings = settings;
        // It is no draw, but the furthest that a draw could go, and so needs no margin.
        this.loudness = AccuracyVerdict.MARGIN;
        this.replies = model.replies;
        this.late = true;
    }

    /** This twin over again, but for the close calls. Until the first of them it needs only the replies that this one had. */
    PerturbedRun deciding(
            Function<Rounding, PlannedRun> start, Map<Rounding.Test, RoundingRange> closeCalls, int side) {
        return new PerturbedRun(start, this, settings.deciding(closeCalls, side));
    }

    Comparisons comparisons() {
        return settings.comparisons();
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

    /** Those of the round trip that is being put together. */
    List<Question> questions() {
        return asked.stream().map(Asked::question).toList();
    }

    void answer(RoundTrip trip, Combine combine) {
        if (failure == null) {
            run.answer(asked.stream().map(one -> reply(one, trip, combine)).toList());
        }
        asked.clear();
    }

    private Reply reply(Asked one, RoundTrip trip, Combine combine) {
        Fragment fragment = one.question.fragment();
        Reply reply = combined(one, trip, combine).replyToTwin(noise.of(fragment));
        if (cellsRemembered < MOST_CELLS_REMEMBERED) {
            replies.put(Subject.of(one.question), reply);
            // A table is shared with other jobs, and only its place here is this twin's.
            cellsRemembered += CELLS_OF_AN_ENTRY
                    + fragment.resultRows() * (reply instanceof Reply.Table ? 1L : fragment.resultCols());
        }
        return reply;
    }

    AccuracyVerdict.Witness result() {
        if (failure != null) {
            throw AccuracyVerdict.failedByRounding(failure);
        }
        return new AccuracyVerdict.Witness(run.result(), loudness);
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

    private Reply remembered(Question question) {
        return replies.get(Subject.of(question));
    }

    /** A failure waits until the script's own run has ended, since that may yet fail for a plainer reason. */
    private List<Question> nextQuestions() {
        try {
            List<Question> questions = failure == null ? run.questions() : List.of();
            while (late
                    && !questions.isEmpty()
                    && questions.stream().allMatch(question -> remembered(question) != null)) {
                run.answer(questions.stream().map(this::remembered).toList());
                questions = run.questions();
            }
            return questions;
        } catch (LarkspurException e) {
            failure = e;
            return List.of();
        }
    }
}
