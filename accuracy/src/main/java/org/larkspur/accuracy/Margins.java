package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.language.Margin;

/** How near one run's cells at the centre came to discontinuities, line by line. */
final class Margins {
    private static final int MOST_NOTED = 1 << 15;

    private final Map<Integer, List<Margin>> byLine = new HashMap<>();
    private int noted;

    void note(int line, Margin margin) {
        if (noted++ < MOST_NOTED) {
            byLine.computeIfAbsent(line, _ -> new ArrayList<>()).add(margin);
        }
    }

    /** Whether some cell may have stayed on the same side in both runs by chance alone. */
    boolean areNarrow(Margins perturbed) {
        return byLine.entrySet().stream()
                .anyMatch(line -> areNarrow(line.getValue(), perturbed.byLine.getOrDefault(line.getKey(), List.of())));
    }

    private static boolean areNarrow(List<Margin> own, List<Margin> perturbed) {
        for (int turn = 0; turn < Math.min(own.size(), perturbed.size()); turn++) {
            Margin mine = own.get(turn);
            Margin theirs = perturbed.get(turn);
            // Values that tie and yet differ between the runs were rounded on their way.
            if (mine.tied() != theirs.tied()
                    || Drift.MARGIN * Math.abs(mine.least() - theirs.least())
                            > Math.min(mine.least(), theirs.least())) {
                return true;
            }
        }
        return false;
    }
}
