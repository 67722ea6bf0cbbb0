package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.kept.LiveValue;

/**
 * A script run side by side with its perturbed runs. They share round trips, but each takes its own branches. How far
 * they end from the script's own result is how far any other correct computation might.
 */
final class CheckedRun {
    private static final int AMPLIFIED_RUNS = 2;
    private static final int ROUNDS_OF_GRACE = 20;

    sealed interface Outcome {}

    record Decided(Verdict verdict) implements Outcome {}

    record Undecided(Escalation needed) implements Outcome {}

    private final Function<Rounding, PlannedRun> start;
    private final ReplySource source;
    private final PerturbationSettings settings = new PerturbationSettings(Rounding.NONE, 0);
    private final DiscontinuityProbe probe;
    private final PlannedRun own;
    private final List<PerturbedRun> perturbed = new ArrayList<>();
    private final List<CancellationProbe> doubts = new ArrayList<>();
    private int roundsOfOwn;

    CheckedRun(Function<Rounding, PlannedRun> start, ReplySource source, int runs, Set<Escalation> escalations) {
        this.start = start;
        this.source = source;
        this.own = start.apply(settings);
        this.probe = new DiscontinuityProbe(escalations);
        boolean biased = escalations.contains(Escalation.BIASED_ROWS);
        boolean amplified = escalations.contains(Escalation.AMPLIFIED);
        int count = biased ? Math.max(2, runs) : runs;
        for (int number = 0; number < count; number++) {
            Noise noise = Noise.soft(number);
            CancellationProbe doubt = new CancellationProbe(noise);
            doubts.add(doubt);
            int bias = biased ? 1 - 2 * (number % 2) : 0;
            perturbed.add(new PerturbedRun(start, noise, new PerturbationSettings(amplified ? noise : doubt, bias)));
        }
        for (int number = 0; amplified && number < AMPLIFIED_RUNS; number++) {
            Noise noise = Noise.loud(AMPLIFIED_RUNS + number);
            perturbed.add(new PerturbedRun(start, noise, new PerturbationSettings(noise, 0)));
        }
    }

    static void requireFewRounds(int rounds) {
        if (rounds > AccuracyCheck.MOST_ROUNDS) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script made more than " + AccuracyCheck.MOST_ROUNDS + " round trips",
                    "Check that its loops end.");
        }
    }

    Outcome outcome(double tolerance) throws InterruptedException {
        try {
            Outcome first = finish(tolerance);
            if (!(first instanceof Decided(Verdict.Vouched vouched))) {
                return first;
            }
            double used =
                    vouched.estimatedErrors().isEmpty() ? 0 : Collections.max(vouched.estimatedErrors()) / tolerance;
            List<PerturbedRun> plain = List.copyOf(perturbed.subList(0, doubts.size()));
            Map<Rounding.Test, RoundingRange> closeCalls = settings.comparisons()
                    .closeCalls(plain.stream().map(PerturbedRun::comparisons).toList(), used);
            if (closeCalls.isEmpty()) {
                return first;
            }
            perturbed.add(plain.getFirst().deciding(start, closeCalls, -1));
            perturbed.add(plain.getLast().deciding(start, closeCalls, 1));
            return finish(tolerance);
        } catch (LarkspurException failure) {
            if (failure.code() != ErrorCode.NUMERICALLY_UNSTABLE) {
                throw failure;
            }
            return new Decided(new Verdict.Unstable(failure, own.reordered()));
        }
    }

    private Outcome finish(double tolerance) throws InterruptedException {
        int roundsAlone = 0;
        for (int rounds = 1; ; rounds++) {
            requireFewRounds(rounds);
            List<Question> questions = own.questions();
            if (questions.isEmpty()) {
                Drift.requireFinite(own.result());
                if (roundsAlone++ > ROUNDS_OF_GRACE + roundsOfOwn * (perturbed.size() - doubts.size()) && hasDoubts()) {
                    return new Undecided(Escalation.AMPLIFIED);
                }
            } else {
                roundsOfOwn++;
            }
            if (probe.expectsTies(own.aggregates())) {
                return new Undecided(Escalation.BIASED_ROWS);
            }
            List<Round.Request> requests = requests(questions);
            if (requests.isEmpty()) {
                return verdict(tolerance);
            }
            Map<Question, Combined> replies = ask(requests);
            Optional<Escalation> needed = probe.finding(replies::get);
            if (needed.isPresent()) {
                return new Undecided(needed.get());
            }
            Optional<Forcing> restart = own.answer(
                    questions.stream().map(replies::get).map(Combined::reply).toList());
            if (restart.isPresent()) {
                return new Decided(new Verdict.Replan(restart.get()));
            }
            perturbed.forEach(run -> run.answer(replies::get));
        }
    }

    private List<Round.Request> requests(List<Question> questions) {
        List<Round.Request> requests = new ArrayList<>();
        questions.forEach(question -> requests.add(new Round.Request(question, Asker.OWN)));
        List<List<Question>> theirs =
                perturbed.stream().map(PerturbedRun::questions).toList();
        for (int number = 0; number < theirs.size(); number++) {
            Asker asker = new Asker.Perturbed(number);
            theirs.get(number).forEach(question -> requests.add(new Round.Request(question, asker)));
        }
        probe.questions(own.aggregates(), theirs.getFirst())
                .forEach(question -> requests.add(new Round.Request(question, Asker.PROBE)));
        return requests;
    }

    private Map<Question, Combined> ask(List<Round.Request> requests) throws InterruptedException {
        List<Combined> answers = source.answer(new Round(requests, this::liveRows));
        Map<Question, Combined> replies = new IdentityHashMap<>();
        for (int i = 0; i < requests.size(); i++) {
            replies.put(requests.get(i).question(), answers.get(i));
        }
        return replies;
    }

    private Outcome verdict(double tolerance) {
        try {
            return new Decided(Drift.vouchFor(
                    own.result(), perturbed.stream().map(PerturbedRun::result).toList(), tolerance));
        } catch (LarkspurException failure) {
            if (failure.code() == ErrorCode.NUMERICALLY_UNSTABLE && hasDoubts()) {
                return new Undecided(Escalation.AMPLIFIED);
            }
            throw failure;
        }
    }

    /** A run that doubted a zero may have strayed for that alone, or be waiting for a change of exactly zero. */
    private boolean hasDoubts() {
        return doubts.stream().anyMatch(CancellationProbe::raised);
    }

    private Collection<LiveValue> liveRows() {
        List<LiveValue> live = new ArrayList<>(own.liveRows());
        perturbed.forEach(run -> live.addAll(run.liveRows()));
        return live;
    }
}
