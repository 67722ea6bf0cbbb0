package org.larkspur.accuracy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Rounding;

/** One run's rounding, together with the side that it takes in ties and close calls. It notes its comparisons. */
final class PerturbationSettings implements Rounding {
    /** A loop may never get far past its goal, so it is kept going only for so long. */
    private static final int MOST_OVERRULED_RUNNING = 2;

    private final Rounding rounding;
    private final int lean;
    private final Map<Test, RoundingRange> closeCalls;
    private final int side;
    private final Map<Test, Set<List<Double>>> overruled = new HashMap<>();
    private final Comparisons comparisons = new Comparisons();

    /** @param lean see {@link Rounding#lean} */
    PerturbationSettings(Rounding rounding, int lean) {
        this(rounding, lean, Map.of(), 0);
    }

    private PerturbationSettings(Rounding rounding, int lean, Map<Test, RoundingRange> closeCalls, int side) {
        this.rounding = rounding;
        this.lean = lean;
        this.closeCalls = closeCalls;
        this.side = side;
    }

    /** The same again, but in each close call the left side is taken for the larger (1) or the smaller (-1). */
    PerturbationSettings deciding(Map<Test, RoundingRange> calls, int way) {
        return new PerturbationSettings(rounding, lean, calls, way);
    }

    Comparisons comparisons() {
        return comparisons;
    }

    @Override
    public boolean overrules(Test test, double left, double right) {
        comparisons.note(test, left, right);
        RoundingRange reach = closeCalls.get(test);
        if (reach == null) {
            return false;
        }
        if (!reach.turns(test.function(), left, right, side)) {
            overruled.remove(test);
            return false;
        }
        // A loop that idles once it is done asks the same again and again, and must get the same answer.
        List<Double> sides = List.of(left, right);
        Set<List<Double>> running = overruled.computeIfAbsent(test, _ -> new HashSet<>());
        return running.contains(sides) || (running.size() < MOST_OVERRULED_RUNNING && running.add(sides));
    }

    @Override
    public int lean() {
        return lean;
    }

    @Override
    public boolean isExact() {
        return rounding.isExact();
    }

    @Override
    public double disturb(double value, double magnitude) {
        return rounding.disturb(value, magnitude);
    }

    @Override
    public double cancelled(double operand) {
        return rounding.cancelled(operand);
    }

    @Override
    public Rounding of(Fragment aggregate) {
        return rounding.of(aggregate);
    }
}
