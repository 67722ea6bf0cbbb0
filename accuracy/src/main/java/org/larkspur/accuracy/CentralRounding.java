package org.larkspur.accuracy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Margin;
import org.larkspur.language.Rounding;

/** How one run rounds and decides at the centre. It notes how near its decisions came to going the other way. */
final class CentralRounding implements Rounding {
    /** A loop may never get far past its goal, so it is kept going only for so long. */
    private static final int MOST_OVERRULED_RUNNING = 2;

    private final Rounding noise;
    private final int signOfZeros;
    private final Map<Test, RoundingRange> closeCalls;
    private final int side;
    private final Map<Test, Set<List<Double>>> overruled = new HashMap<>();
    private final Comparisons comparisons = new Comparisons();
    private final Margins margins = new Margins();
    private boolean doubtedAZero;

    /**
     * @param signOfZeros unless it is 0, no difference that cancels is taken for exactly zero, but for a little more (1)
     *     or less (-1). If the result stands even so, it does not matter whether its zeros are true ones.
     */
    CentralRounding(Rounding noise, int signOfZeros) {
        this(noise, signOfZeros, Map.of(), 0);
    }

    private CentralRounding(Rounding noise, int signOfZeros, Map<Test, RoundingRange> closeCalls, int side) {
        this.noise = noise;
        this.signOfZeros = signOfZeros;
        this.closeCalls = closeCalls;
        this.side = side;
    }

    /** The same again, but in each close call the left side is taken for the larger (1) or the smaller (-1). */
    CentralRounding deciding(Map<Test, RoundingRange> calls, int way) {
        return new CentralRounding(noise, signOfZeros, calls, way);
    }

    Comparisons comparisons() {
        return comparisons;
    }

    Margins margins() {
        return margins;
    }

    boolean doubtedAZero() {
        return doubtedAZero;
    }

    @Override
    public boolean overrules(Test test, double left, double right) {
        comparisons.note(test, left, right);
        RoundingRange range = closeCalls.get(test);
        if (range == null) {
            return false;
        }
        if (!range.turns(test.function(), left, right, side)) {
            overruled.remove(test);
            return false;
        }
        // A loop that idles once it is done asks the same again and again, and must get the same answer.
        List<Double> sides = List.of(left, right);
        Set<List<Double>> running = overruled.computeIfAbsent(test, _ -> new HashSet<>());
        return running.contains(sides) || (running.size() < MOST_OVERRULED_RUNNING && running.add(sides));
    }

    @Override
    public void approaches(int line, Margin margin) {
        margins.note(line, margin);
    }

    @Override
    public boolean isExact() {
        return noise.isExact();
    }

    @Override
    public double disturb(double value, double magnitude) {
        return noise.disturb(value, magnitude);
    }

    @Override
    public Rounding of(Fragment aggregate) {
        return noise.of(aggregate);
    }

    /** A third, since a whole place might be just what the script itself has. */
    @Override
    public double cancelled(double operand) {
        doubtedAZero |= signOfZeros != 0;
        return signOfZeros == 0 ? 0 : signOfZeros * Math.ulp(operand) / 3;
    }
}
