package org.larkspur.language.value;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Notices where the data decides a size, an index or a loop's count. A plan made beforehand could only guess those. */
public final class Sizes {
    private final Map<Integer, Integer> newestTripOfLastTest = new HashMap<>();
    private List<Integer> lines = List.of();

    /** Each once, in the order met. */
    public List<Integer> lines() {
        return lines;
    }

    void needed(Lazy<?> number, int line) {
        if (!number.isPending() && number.newestTrip > 0) {
            add(line);
        }
    }

    /**
     * A test that rests on the data, but on nothing that the last iteration asked for, is a count: {@code i < k}. A test
     * of convergence has news each time.
     */
    public void tested(int loop, Lazy<?> condition, boolean goesOn, int line) {
        Integer before = newestTripOfLastTest.remove(loop);
        if (goesOn && !condition.isPending() && condition.newestTrip > 0) {
            if (Objects.equals(before, condition.newestTrip)) {
                add(line);
            }
            newestTripOfLastTest.put(loop, condition.newestTrip);
        }
    }

    private void add(int line) {
        if (!lines.contains(line)) {
            lines = Stream.concat(lines.stream(), Stream.of(line)).toList();
        }
    }
}
