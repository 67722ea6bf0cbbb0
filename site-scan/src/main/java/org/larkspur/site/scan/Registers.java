package org.larkspur.site.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Hands out a program's registers, and takes them back after their last use, so that a deep recipe needs only a few. */
final class Registers {
    private static final double[] ONES = filled(1);

    private final List<Integer> widths = new ArrayList<>();
    private final Map<Integer, Deque<Integer>> free = new HashMap<>();
    private long bytes;

    /** A register of one number, which nothing may write. */
    static double[] constant(double value) {
        return value == 1 ? ONES : filled(value);
    }

    private static double[] filled(double value) {
        double[] register = new double[Tile.ROWS];
        Arrays.fill(register, value);
        return register;
    }

    int take(int cols) {
        Deque<Integer> spare = free.get(cols);
        return spare == null || spare.isEmpty() ? takeUnused(cols) : spare.pop();
    }

    /** A register that no step has written. */
    int takeUnused(int cols) {
        bytes += (long) Tile.ROWS * cols * Double.BYTES;
        widths.add(cols);
        return widths.size() - 1;
    }

    void giveBack(int register) {
        free.computeIfAbsent(widths.get(register), _ -> new ArrayDeque<>()).push(register);
    }

    long bytes() {
        return bytes;
    }

    double[][] allocate(Map<Integer, double[]> constants) {
        double[][] registers = new double[widths.size()][];
        for (int i = 0; i < registers.length; i++) {
            registers[i] = constants.containsKey(i) ? constants.get(i) : new double[Tile.ROWS * widths.get(i)];
        }
        return registers;
    }
}
