package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.language.SolverLoop;
import org.larkspur.language.SwingingCells;
import org.larkspur.language.Waypoints;

/** What one run went through at the centre. It tells whether another run may have ended at the same result by luck. */
final class Trajectory {
    /** Beyond so many turns of a line, so many share one margin. */
    private static final int TURNS = 256;

    private final Map<Integer, List<Double>> margins = new HashMap<>();
    private final Map<Integer, Integer> turns = new HashMap<>();
    private final Waypoints waypoints = new Waypoints();
    private final SwingingCells cells = new SwingingCells();

    void note(int line, double margin) {
        List<Double> noted = margins.computeIfAbsent(line, _ -> new ArrayList<>());
        int turn = turns.merge(line, 1, Integer::sum);
        noted.add(turn <= TURNS || turn % TURNS == 1 ? margin : Math.min(noted.removeLast(), margin));
    }

    Waypoints waypoints() {
        return waypoints;
    }

    SwingingCells cells() {
        return cells;
    }

    /** Whether there was room to watch all the values in which runs might part. */
    boolean isComplete() {
        return waypoints.isComplete() && cells.isComplete();
    }

    /** Whether on these lines the other run has been far from anywhere that this one was. */
    boolean wasLeftBy(Trajectory other, IntPredicate lines) {
        return waypoints.wereLeftBy(other.waypoints, lines) || cells.wereLeftBy(other.cells, lines);
    }

    /** Whether the runs were apart only on their ways to the solution that both have reached. */
    boolean partedOnlyWithin(SolverLoop loop, Trajectory other) {
        return waypoints.convergedWith(other.waypoints, loop)
                && !wasLeftBy(other, line -> !loop.lines().contains(line));
    }

    /** Whether some cell may have stayed on the same side of a discontinuity in both runs by chance alone. */
    boolean nearlyTiesIn(Trajectory perturbed) {
        return margins.entrySet().stream()
                .anyMatch(line -> areNarrow(line.getValue(), perturbed.margins.getOrDefault(line.getKey(), List.of())));
    }

    private static boolean areNarrow(List<Double> own, List<Double> perturbed) {
        return IntStream.range(0, Math.min(own.size(), perturbed.size()))
                .anyMatch(turn -> Drift.MARGIN * Math.abs(own.get(turn) - perturbed.get(turn))
                        >= Math.min(own.get(turn), perturbed.get(turn)));
    }
}
