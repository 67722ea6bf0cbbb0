package org.larkspur.coordinator.driver;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Rounding;

/** One run's rounding, together with the side that it takes in ties and close calls. It notes its comparisons. */
final class Temperament implements Rounding {
    /** A loop may never get far past its goal, so it is kept going only for so long. */
    private static final int MOST_OVERRULED_RUNNING = 2;

    private final Rounding rounding;
    private final int lean;
    private final Map<Test, Double> shifts;
    private final Map<Test, Set<Double>> overruled = new HashMap<>();
    private final Comparisons comparisons = new Comparisons();

    /** @param lean see {@link Rounding#lean} */
    Temperament(Rounding rounding, int lean) {
        this(rounding, lean, Map.of());
    }

    private Temperament(Rounding rounding, int lean, Map<Test, Double> shifts) {
        this.rounding = rounding;
        this.lean = lean;
        this.shifts = shifts;
    }

    /** The same again, but in each close call the left side is taken for the larger (1) or the smaller (-1). */
    Temperament deciding(Map<Test, Double> closeCalls, int side) {
        Map<Test, Double> signed = new HashMap<>(closeCalls);
        signed.replaceAll((_, reach) -> side * reach);
        return new Temperament(rounding, lean, signed);
    }

    Comparisons comparisons() {
        return comparisons;
    }

    @Override
    public boolean overrules(Test test, double left, double right) {
        comparisons.note(test, left, right);
        Double shift = shifts.get(test);
        if (shift == null) {
            return false;
        }
        double gap = Comparisons.gap(left, right);
        if (!(gap * (gap + shift) < 0)) {
            overruled.remove(test);
            return false;
        }
        // A loop that idles once it is done asks the same again and again, and must get the same answer.
        Set<Double> running = overruled.computeIfAbsent(test, _ -> new HashSet<>());
        return running.contains(gap) || (running.size() < MOST_OVERRULED_RUNNING && running.add(gap));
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
