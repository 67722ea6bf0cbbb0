package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.accuracy.Combined;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Progress;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.prediction.surrogate.Features;

/**
 * The script run from its first line: on the true replies as far as there are any, and then on surrogates to the end of
 * the loop. A question that no surrogate covers gets a placeholder. If that changes the loop's path, the script's own
 * run will leave the path there, and ask the sites.
 *
 * @param rounds all of them, from the script's first
 * @param iterates the questions that surrogates answered, in order
 * @param placeholders how many questions inside the loop got one
 */
record PredictedRun(
        List<List<AnsweredQuestion>> rounds,
        List<Iterate> iterates,
        int placeholders,
        Optional<Progress.Finished> result) {
    /** The loop is taken to be over after so many rounds without a gradient. */
    private static final int MOST_IDLE_ROUNDS = 64;

    /** A longer loop is predicted this far, and then stepped. */
    private static final int MOST_ROUNDS = 15_000;

    private static final long MOST_CELLS = 12 << 20;

    record Iterate(int round, AggregateModel.Point point, Combined.Summed reply) {}

    /** Where a run's replies come from, once the true ones are used up. */
    interface Answers {
        /** Sees each round before its questions are put. The first is number 0. */
        void expect(int round, List<Question> questions) throws InterruptedException;

        Optional<Combined> known(Question question);

        Optional<Iterate> predict(int round, Question question);
    }

    static PredictedRun of(Supplier<PlannedRun> start, List<List<AnsweredQuestion>> past, Answers answers)
            throws InterruptedException {
        Replay run = new Replay(start);
        Map<CallSite, Combined> latest = new HashMap<>();
        for (List<AnsweredQuestion> round : past) {
            round.forEach(answered -> latest.put(answered.question().origin(), answered.reply()));
            if (run.questions().size() != round.size()) {
                run.close();
            }
            run.answer(round.stream().map(answered -> answered.reply().reply()).toList());
        }
        List<List<AnsweredQuestion>> rounds = new ArrayList<>(past);
        List<Iterate> iterates = new ArrayList<>();
        long cells = 0;
        int placeholders = 0;
        int sinceGradient = 0;
        for (int idle = 0; idle < MOST_IDLE_ROUNDS && rounds.size() < MOST_ROUNDS && cells < MOST_CELLS; idle++) {
            List<Question> questions = run.questions();
            if (questions.isEmpty()
                    || questions.stream().anyMatch(question -> question.fragment() instanceof Fragment.Moments)) {
                break;
            }
            answers.expect(rounds.size() - past.size(), questions);
            List<AnsweredQuestion> round = new ArrayList<>();
            for (Question question : questions) {
                Optional<Combined> known = answers.known(question);
                Optional<Iterate> iterate =
                        known.isPresent() ? Optional.empty() : answers.predict(rounds.size(), question);
                iterate.ifPresent(iterates::add);
                if (iterate.filter(found -> found.point.model().isGradient()).isPresent()) {
                    placeholders += sinceGradient;
                    sinceGradient = 0;
                    idle = 0;
                }
                sinceGradient += known.isEmpty() && iterate.isEmpty() ? 1 : 0;
                round.add(new AnsweredQuestion(
                        question,
                        known.or(() -> iterate.map(Iterate::reply)).orElseGet(() -> placeholder(question, latest))));
                cells += round.getLast().cells() + Features.COUNT;
            }
            rounds.add(round);
            run.answer(round.stream().map(answered -> answered.reply().reply()).toList());
        }
        Optional<Progress.Finished> result = run.result();
        run.close();
        MemoryAccount.current().hold(answers, cells);
        return new PredictedRun(rounds, iterates, placeholders, result);
    }

    /** Its first so many rounds. */
    PredictedRun upTo(int count) {
        return count >= rounds.size()
                ? this
                : new PredictedRun(
                        rounds.subList(0, count),
                        iterates.stream()
                                .filter(iterate -> iterate.round < count)
                                .toList(),
                        placeholders,
                        Optional.empty());
    }

    List<Iterate> iteratesOf(AggregateModel model) {
        return iterates.stream()
                .filter(iterate -> iterate.point.model() == model)
                .toList();
    }

    List<AggregateModel.Point> gradients() {
        return iterates.stream()
                .map(Iterate::point)
                .filter(point -> point.model().isGradient())
                .toList();
    }

    /** The rounds in which a gradient was predicted. */
    int iterations() {
        return (int) iterates.stream()
                .filter(iterate -> iterate.point.model().isGradient())
                .mapToInt(Iterate::round)
                .distinct()
                .count();
    }

    boolean isFinite() {
        return iterates.stream()
                .allMatch(iterate -> AnsweredQuestion.totalOf(iterate.reply).isPresent());
    }

    private static Combined placeholder(Question question, Map<CallSite, Combined> latest) {
        Matrix ones = Matrix.filled(
                question.fragment().resultRows(), question.fragment().resultCols(), 1);
        // The counts that confirm an aggregate's premises have its call site, and other shapes.
        return Optional.ofNullable(latest.get(question.origin()))
                .filter(last -> last.reply() instanceof Reply.Value(Matrix cells)
                        && cells.rows() == ones.rows()
                        && cells.cols() == ones.cols())
                .orElseGet(() -> new Combined.Exact(new Reply.Value(ones)));
    }
}
