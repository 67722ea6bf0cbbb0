package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.site.survey.Grid;

/**
 * The codes of a text's or a flag's levels.
 *
 * @param gaps the code after the highest, which stands for the missing cells
 */
record Codes(int first, int gaps) {
    static final Codes OF_A_FLAG = new Codes(0, 2);

    static Codes ofText(int levels) {
        return new Codes(1, levels + 1);
    }

    /** Empty for a number. */
    static Optional<Codes> of(Column declared) {
        return Optional.of(
                        declared.kind() == Column.Kind.BOOLEAN
                                ? OF_A_FLAG
                                : ofText(declared.levels().size()))
                .filter(_ -> Segments.hasLevels(declared));
    }

    /**
     * The codes that must stay together: all the rare ones, and with them the nearest common one if they are too few together. If a
     * script could choose their company, a second job would sum that company alone.
     */
    BitSet pool(IntToLongFunction counted, IntPredicate hasRows, int threshold) {
        BitSet pool = new BitSet();
        IntStream.rangeClosed(first, gaps)
                .filter(code -> hasRows.test(code) && counted.applyAsLong(code) < threshold)
                .forEach(pool::set);
        if (!pool.isEmpty() && pool.stream().mapToLong(counted).sum() < threshold) {
            int place = pool.get(gaps) ? first : pool.nextSetBit(0);
            IntStream.rangeClosed(first, gaps)
                    .filter(code -> counted.applyAsLong(code) >= threshold)
                    .boxed()
                    .min(Comparator.comparingInt(code -> code == gaps ? gaps : Math.abs(code - place)))
                    .ifPresent(pool::set);
        }
        return pool;
    }

    Grid grid() {
        return Grid.ofCodes(first, gaps - 1);
    }

    /** In the {@link #grid}. */
    int cellOf(int code) {
        return code - first + (code == gaps ? 2 : 1);
    }
}
