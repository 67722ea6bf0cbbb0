package org.larkspur.accuracy.loops;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.accuracy.proof.Norms;
import org.larkspur.accuracy.proof.Unproved;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.kernels.dense.Cellwise;

/** The distinct coefficients at which one run has asked for a gradient or a loss. */
final class AskedPoints {
    private final List<Matrix> values = new ArrayList<>();
    private final Set<Integer> turns = new LinkedHashSet<>();

    /** Returns its number. */
    int add(Matrix point) {
        Unproved.unless(values.size() < PathPoints.MOST, "it may have more than " + PathPoints.MOST + " turns");
        Unproved.unless(Norms.of(point.values()) < 0x1p200, "its coefficients grow without bound");
        Unproved.unless(values.isEmpty() || point.rows() == get(0).rows(), "its values decide which columns it fits");
        values.add(point);
        return values.size() - 1;
    }

    int count() {
        return values.size();
    }

    Matrix get(int number) {
        return values.get(number);
    }

    /** The same, for a gradient. */
    Matrix turnAt(int number) {
        turns.add(number);
        return get(number);
    }

    List<Integer> turns() {
        return List.copyOf(turns);
    }

    /** The order for the sites, which compare each point with the one before. Those with only a loss come last. */
    List<Integer> turnsFirst() {
        return Stream.concat(turns.stream(), IntStream.range(0, count()).boxed())
                .distinct()
                .toList();
    }

    /** With a row for each. */
    Matrix rows(List<Integer> numbers) {
        Unproved.unless(!turns.isEmpty(), "it has too few turns");
        return Cellwise.tabulate(
                numbers.size(),
                values.getFirst().rows(),
                (row, col) -> get(numbers.get(row)).values()[col]);
    }
}
