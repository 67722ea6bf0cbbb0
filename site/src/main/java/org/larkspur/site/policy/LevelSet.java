package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A test for some of a column's levels. It must take all the rare levels or none, and with them the nearest common level if they
 * are too few together. If a script could choose their company, a second job would sum that company alone.
 *
 * @param first the lowest code
 * @param gaps the code after the highest, which stands for the missing cells
 */
record LevelSet(RowExpr variable, int first, int gaps, BitSet taken) implements Split {
    @Override
    public Lineage lineage() {
        return Lineage.of("levels")
                .add(variable.lineage())
                .add(taken.stream().toArray())
                .build();
    }

    @Override
    public DoubleStream bounds() {
        return IntStream.range(first - 1, gaps).asDoubleStream();
    }

    @Override
    public boolean isAllowedBy(Distribution rows, Distribution counted, int threshold) {
        BitSet pool = poolOf(first, gaps, code -> rowsOf(code, counted), code -> rowsOf(code, rows) > 0, threshold);
        return !pool.intersects(taken) || pool.stream().allMatch(taken::get);
    }

    /** The codes that must stay together. */
    static BitSet poolOf(int first, int gaps, IntToLongFunction counted, IntPredicate hasRows, int threshold) {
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

    @Override
    public boolean isSettledBy(Distribution rows, int threshold) {
        return IntStream.range(first, rows.mayHaveGaps() ? gaps + 1 : gaps)
                .allMatch(code -> rowsOf(code, rows) >= threshold);
    }

    private long rowsOf(int code, Distribution rows) {
        return code == gaps ? rows.gaps() : rows.between(code - 1, code);
    }
}
