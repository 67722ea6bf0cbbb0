package org.larkspur.accuracy.proof;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.SumRanges;
import org.larkspur.language.Rounding;

/**
 * Narrows the range of a column sum that the sites took with compensation, such as that behind a mean. Its measured range allows for
 * any engine's order of adding, which is about 160 last places. A proof needs only the distance from exact arithmetic.
 */
public final class PlainSumErrors {
    /** For rounding each site's part and their total, and for a scale that a site applies to the sum and not to each cell. */
    private static final double OF_THE_SUM = 3 * Norms.PLACE;

    /** The least measured radius of a sum, as a share of the sites' parts. */
    private static final double MEASURED = SumRanges.MOST_PLACES * Rounding.UNITS_OF_A_SUM * Norms.PLACE;

    /** A wider one shows that terms have cancelled, and then does not tell their size. */
    private static final double WIDEST = 5 * MEASURED;

    private final Set<Lineage> compensated;
    private final ToLongFunction<DatasetName> rowsOf;
    private final Map<Lineage, Double> counts = new HashMap<>();

    public PlainSumErrors(Set<Lineage> compensated, ToLongFunction<DatasetName> rowsOf) {
        this.compensated = compensated;
        this.rowsOf = rowsOf;
    }

    RangedMatrix narrowed(Fragment aggregate, RangedMatrix measured, SentValues sent) {
        if (measured.size() == 1 && measured.isExact()) {
            counts.put(aggregate.lineage(), measured.value().get(0, 0));
        }
        if (measured.isExact() || !measured.kink().arePoints() || !compensated.contains(aggregate.lineage())) {
            return measured;
        }
        RowErrors errors = RowErrors.forOneUse(sent);
        List<RowExpr> operands = aggregate.operands();
        int wide = operands.getFirst().cols() >= operands.getLast().cols() ? 0 : 1;
        RowExpr mask = operands.size() == 1 ? RowExpr.ONE : operands.get(1 - wide);
        if (!errors.of(mask).getFirst().isExact()
                || !aggregate.cohort().filters().stream()
                        .allMatch(filter -> errors.of(filter).getFirst().isExact())) {
            return measured;
        }
        double rows = counts.getOrDefault(new Fragment.Sums(aggregate.cohort(), mask).lineage(), (double)
                rowsOf.applyAsLong(aggregate.cohort().base()));
        List<RowErrors.Cell> terms = errors.of(operands.get(wide));
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(measured.value());
        for (int cell = 0; cell < measured.size(); cell++) {
            ranges.copy(cell, measured, cell);
            double value = measured.value().values()[cell];
            double radius = measured.full().get(cell).radiusAbout(value);
            double parts = Math.max(Math.abs(value), radius / MEASURED);
            double bound = parts * (OF_THE_SUM + terms.get(cell).relative())
                    + rows * terms.get(cell).absolute();
            if (bound < radius && radius <= WIDEST * Math.abs(value)) {
                ranges.full(cell, new Range(Math.nextDown(value - bound), Math.nextUp(value + bound)));
            }
        }
        return ranges.build();
    }
}
