package org.larkspur.gate.joint;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;

/**
 * An operand's own statistics on the rows of one product, from which its cells are certified before they exist. As in any
 * table of moments, a cell is judged twice: by its raw terms, and by those about the pivots.
 */
final class Survey {
    /** A column with no more values than this is a code, which may be nearly constant on the peer's cohort. */
    private static final int MOST_CODES = 16;

    private final Aspects aspects;
    private final MaskedProductShape shape;
    private final Rules rules;
    private final List<ColumnSurvey> columns;
    private final RowSubsets sets;

    /** @throws Declined if a column or a filter is unlawful on these rows, whatever it is multiplied with */
    Survey(Aspects aspects, MaskedProductShape shape, Rules rules, List<Long> batches, CpuThrottle throttle)
            throws InterruptedException {
        this.aspects = aspects;
        this.shape = shape;
        this.rules = rules;
        this.columns = Stream.generate(() -> new ColumnSurvey(rules))
                .limit(aspects.cells())
                .toList();
        List<Levels> levels = Stream.concat(
                        aspects.plainColumns().mapToObj(column -> new Levels(column, MOST_CODES)),
                        aspects.factors().mapToObj(factor -> new Levels(factor, 2)))
                .toList();
        pass(throttle, row -> glance(row, levels));
        this.sets = new RowSubsets(aspects, levels, batches);
        pass(throttle, this::measure);
        sets.addThoseOfParts();
        columns.forEach(column -> column.refusal(rules).ifPresent(Survey::decline));
        if (rules.narrow(columns.get(aspects.columns()).nonZero(), shape.rows())) {
            decline(Refusal.NARROW_FILTER);
        }
    }

    int[] exponents() {
        return columns.stream()
                .limit(aspects.columns() + 1)
                .mapToInt(ColumnSurvey::exponent)
                .toArray();
    }

    JoinedColumns.Column joined(int col) {
        return columns.get(col).joined(rules, shape.rows());
    }

    /** 1 for each of those {@link #sets} that has the row. */
    JointGate.Members members(List<Integer> positions) {
        List<RowSubset> chosen = positions.stream().map(sets()::get).toList();
        Aspects.AspectReader reader = aspects.read();
        return new JointGate.Members(
                members -> {
                    double[] row = reader.next();
                    Arrays.setAll(members, set -> chosen.get(set).contains(row) ? 1 : 0);
                },
                reader::close);
    }

    /** The least power of two that no row's weight exceeds. */
    double unitOfWeights() {
        return columns.get(aspects.columns()).unit();
    }

    /** Those of the outline, and then for each of its columns the rows that reach each step, as {@link #setReaching} numbers them. */
    private List<RowSubset> sets() {
        Stream<RowSubset> steps = aspects.judged()
                .boxed()
                .flatMap(cell -> IntStream.range(0, MagnitudeBound.OUTLINE_STEPS)
                        .mapToObj(step -> RowSubset.reaching(
                                aspects, cell, Math.scalb(columns.get(cell).unit(), -step))));
        return Stream.concat(sets.distinct().stream(), steps).toList();
    }

    static int setReaching(PeerWire.Outline outline, int column, int step) {
        return outline.getSetsCount() + column * MagnitudeBound.OUTLINE_STEPS + step;
    }

    /** What the peer is shown. */
    PeerWire.Outline outline() {
        PeerWire.Outline.Builder outline = PeerWire.Outline.newBuilder().addAllSets(sets.outline(rules, shape.rows()));
        int[] supports = sets.supports(columns.size());
        aspects.judged()
                .forEach(cell -> outline.addColumns(
                        columns.get(cell).outline(rules, shape.rows()).setSupport(supports[cell])));
        return outline.build();
    }

    /** The outline's columns as this site alone sees them. */
    List<MagnitudeBound> magnitudeBounds() {
        return aspects.judged().mapToObj(cell -> columns.get(cell).fine()).toList();
    }

    private void pass(CpuThrottle throttle, Consumer<double[]> look) throws InterruptedException {
        try (Aspects.AspectReader reader = aspects.read()) {
            for (long first = 0; first < shape.rows(); first += shape.blockRowsFrom(first)) {
                int rows = shape.blockRowsFrom(first);
                throttle.work(() -> {
                    for (int row = 0; row < rows; row++) {
                        look.accept(reader.next());
                    }
                });
            }
            reader.refusal().ifPresent(Survey::decline);
        }
    }

    private void glance(double[] row, List<Levels> levels) {
        if (row[aspects.columns()] != 0) {
            for (int cell = 0; cell < columns.size(); cell++) {
                columns.get(cell).glance(row[cell]);
            }
            for (Levels some : levels) {
                some.glance(row);
            }
        }
    }

    private void measure(double[] row) {
        for (int cell = 0; cell < columns.size(); cell++) {
            columns.get(cell).measure(row[cell]);
        }
        sets.measure(row);
    }

    private static void decline(Refusal refusal) {
        throw Declined.because(refusal);
    }
}
