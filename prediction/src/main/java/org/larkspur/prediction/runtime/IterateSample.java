package org.larkspur.prediction.runtime;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.prediction.surrogate.Novelty;
import org.larkspur.prediction.surrogate.RowDistribution;

/** The iterates of one predicted path that the sites are to evaluate in one pass. No surrogate has seen any of them. */
final class IterateSample {
    /** A pass takes iterates until the greatest novelty has shrunk by this much. The path moves too much for more to pay. */
    private static final double SHRINKAGE = 0.04;

    private static final int MOST_OF_A_MODEL = 48;

    /** The last correcting pass aims this far below the tolerable error, so that the check after it seldom fails. */
    private static final double AIM = 0.3;

    private static final int MOST_NOVEL_IN_A_CHECK = 2;
    private static final int RANDOM_IN_A_CHECK = 2;

    /** Where the columns cancel to this share of a score's variance, a few rows may be all that is left in it. */
    private static final double CANCELLED = 1e-3;

    private final Map<Surrogate, Choice> choices = new LinkedHashMap<>();
    private final boolean check;

    /** @param novelty the greatest on the path, before the pass */
    private record Choice(
            List<PredictedRun.Iterate> path, Novelty remaining, double novelty, double tolerable, Set<Integer> chosen) {
        /** A surrogate that has nothing left to learn from the path is checked too. */
        boolean isReadyForCheck(Surrogate surrogate) {
            return novelty <= surrogate.noveltyFor(tolerable) || !remaining.exceeds(0);
        }

        void choose(int point) {
            if (chosen.add(point)) {
                remaining.choose(point);
            }
        }
    }

    /** @param tolerable the error that each surrogate may be left with, gradients first */
    IterateSample(PredictedRun run, Map<Surrogate, Double> tolerable, SplittableRandom random) {
        tolerable.forEach((surrogate, error) -> {
            List<PredictedRun.Iterate> path = run.iteratesOf(surrogate.model());
            if (!path.isEmpty()) {
                Novelty novelty = surrogate.noveltyOf(path.stream()
                        .map(iterate -> iterate.point().coefficients())
                        .toList());
                choices.put(surrogate, new Choice(path, novelty, novelty.greatest(), error, new LinkedHashSet<>()));
            }
        });
        check = choices.entrySet().stream().allMatch(entry -> entry.getValue().isReadyForCheck(entry.getKey()));
        // Aggregates of one round share their scores, so the sites evaluate them together for little more than one.
        Set<Integer> rounds = new HashSet<>();
        choices.forEach((surrogate, choice) -> {
            if (check) {
                chooseChecks(surrogate, choice, rounds, random);
            } else {
                chooseCorrections(surrogate, choice, rounds);
            }
            choice.chosen.forEach(point -> rounds.add(choice.path.get(point).round()));
        });
    }

    /** Whether the surrogates are expected to be right already, so that the iterates were chosen to test that. */
    boolean isCheck() {
        return check;
    }

    /** In the order in which a surrogate should learn them. */
    List<PredictedRun.Iterate> iterates() {
        return choices.values().stream()
                .flatMap(choice -> choice.chosen.stream().map(choice.path::get))
                .toList();
    }

    double noveltyFor(Surrogate surrogate) {
        return choices.get(surrogate).novelty;
    }

    /** How many more evaluations would bring every novelty down to this, were the path to stay as it is. */
    int rankDownTo(double novelty, int most) {
        int rank = iterates().size();
        for (Choice choice : choices.values()) {
            for (; rank < most && choice.remaining.exceeds(novelty); rank++) {
                choice.remaining.choose(choice.remaining.furthestPoint());
            }
        }
        return rank;
    }

    private static void chooseCorrections(Surrogate surrogate, Choice choice, Set<Integer> rounds) {
        double enough = AIM * surrogate.noveltyFor(choice.tolerable);
        double goal = enough > SHRINKAGE * choice.novelty ? enough : SHRINKAGE * choice.novelty;
        if (choice.novelty > goal) {
            chooseRounds(choice, rounds);
        }
        while (choice.chosen.size() < MOST_OF_A_MODEL && choice.remaining.exceeds(goal)) {
            choice.choose(choice.remaining.furthestPoint());
        }
    }

    private static void chooseChecks(Surrogate surrogate, Choice choice, Set<Integer> rounds, SplittableRandom random) {
        RowDistribution rows = surrogate.model().design.rows();
        for (int i = 0; i < MOST_NOVEL_IN_A_CHECK; i++) {
            choice.choose(choice.remaining.furthestPoint());
        }
        chooseRounds(choice, rounds);
        while (choice.chosen.size() < Math.min(choice.path.size(), MOST_NOVEL_IN_A_CHECK + RANDOM_IN_A_CHECK)) {
            choice.choose(random.nextInt(choice.path.size()));
        }
        // Made-up rows underrate a rare column, whose coefficient moves a few scores by much.
        double[] gaps = choice.path.stream()
                .mapToDouble(iterate -> surrogate.gapAt(iterate.point().coefficients()))
                .toArray();
        IntStream.range(0, gaps.length)
                .boxed()
                .max(Comparator.comparingDouble(point -> gaps[point]))
                .ifPresent(choice::choose);
        // The gate is to see the iterates that it is likeliest to refuse.
        double widest = -1;
        int widestPoint = 0;
        for (int point = 0; point < choice.path.size(); point++) {
            double[] coefficients = choice.path.get(point).point().coefficients();
            double variance = rows.varianceOf(coefficients);
            if (variance < CANCELLED * rows.varianceWithoutCancelling(coefficients)) {
                choice.choose(point);
            }
            widestPoint = variance > widest ? point : widestPoint;
            widest = Math.max(widest, variance);
        }
        choice.choose(widestPoint);
    }

    private static void chooseRounds(Choice choice, Set<Integer> rounds) {
        IntStream.range(0, choice.path.size())
                .filter(point -> rounds.contains(choice.path.get(point).round()))
                .forEach(choice::choose);
    }
}
