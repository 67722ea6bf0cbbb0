package org.larkspur.gate.joint;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The values that one aspect takes in the cohort, if they are few. */
final class Levels {
    private final int aspect;
    private final double[] values;
    private int count;

    Levels(int aspect, int most) {
        this.aspect = aspect;
        this.values = new double[most];
    }

    void glance(double[] row) {
        if (count > values.length) {
            return;
        }
        for (int index = 0; index < count; index++) {
            if (values[index] == row[aspect]) {
                return;
            }
        }
        if (count < values.length) {
            values[count] = row[aspect];
        }
        count++;
    }

    /** Any two values will do for zero and one. */
    boolean isFilter() {
        return count == 2;
    }

    /** For each value, the rows that lack it. None if the values were too many. */
    Stream<RowSubset> sets(Aspects aspects) {
        DoubleStream known = count > values.length ? DoubleStream.empty() : Arrays.stream(values, 0, count);
        return known.mapToObj(value -> RowSubset.differing(aspects, aspect, value));
    }
}
