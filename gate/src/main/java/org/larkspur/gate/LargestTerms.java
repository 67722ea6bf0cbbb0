package org.larkspur.gate;

import java.util.Arrays;

/** The largest of some magnitudes, in a heap whose root is the least of them, and the sum of the rest. */
final class LargestTerms {
    private final double[] heap;
    private double rest;

    LargestTerms(int count) {
        heap = new double[count];
    }

    /** What a magnitude must exceed to be one of them. */
    double least() {
        return heap[0];
    }

    void add(double magnitude) {
        rest += Math.min(magnitude, heap[0]);
        if (magnitude <= heap[0]) {
            return;
        }
        int slot = 0;
        for (int child = 1; child < heap.length; child = 2 * slot + 1) {
            child += child + 1 < heap.length && heap[child + 1] < heap[child] ? 1 : 0;
            if (heap[child] >= magnitude) {
                break;
            }
            heap[slot] = heap[child];
            slot = child;
        }
        heap[slot] = magnitude;
    }

    /** Adds the sum of magnitudes of which none exceeds {@link #least}. */
    void addToRest(double mass) {
        rest += mass;
    }

    double rest() {
        return rest;
    }

    void merge(LargestTerms other) {
        rest += other.rest;
        Arrays.stream(other.heap).forEach(this::add);
    }

    double sum() {
        double sum = 0;
        for (double magnitude : heap) {
            sum += magnitude;
        }
        return sum;
    }
}
