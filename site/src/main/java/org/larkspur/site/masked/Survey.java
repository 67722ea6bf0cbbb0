package org.larkspur.site.masked;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.protocol.masked.Courtesy;
import org.larkspur.protocol.masked.Shape;
import org.larkspur.site.gate.Rules;
import org.larkspur.site.scan.Declined;

/** An operand's own statistics on the rows of one product, from which its cells are certified before they exist. */
final class Survey {
    private final List<ColumnSurvey> columns;
    private final Rules rules;
    private final Shape shape;

    private Survey(int cols, Rules rules, Shape shape) {
        this.columns =
                Stream.generate(() -> new ColumnSurvey(rules)).limit(cols).toList();
        this.rules = rules;
        this.shape = shape;
    }

    /** @throws Declined if a column or a filter is unlawful on these rows, whatever it is multiplied with */
    static Survey of(Operand operand, Shape shape, Rules rules, Courtesy courtesy) throws InterruptedException {
        Survey survey = new Survey(operand.cols(), rules, shape);
        survey.pass(operand, courtesy, survey::glance);
        survey.pass(operand, courtesy, survey::measure);
        survey.columns.forEach(column -> column.refusal(rules).ifPresent(Survey::decline));
        if (rules.narrow(survey.columns.getLast().nonZero(), shape.rows())) {
            decline(Refusal.NARROW_FILTER);
        }
        return survey;
    }

    int[] exponents() {
        return columns.stream().mapToInt(ColumnSurvey::exponent).toArray();
    }

    /** What the peer is shown: for each column in turn, the counts of its coarse staircase. */
    List<Long> outline() {
        return columns.stream()
                .flatMap(column -> Arrays.stream(
                                column.coarse().blurred(rules, shape.rows()).rows())
                        .boxed())
                .toList();
    }

    /**
     * The cells that this site can vouch for, with the caller's columns as rows. It sees its own columns finely, so it
     * can certify a dense one of them against a sparse one of the peer's, and the peer can do the reverse.
     */
    BitSet certify(List<Long> peerOutline, boolean calls) {
        BitSet certified = new BitSet();
        List<Staircase> own = columns.stream().map(ColumnSurvey::fine).toList();
        for (int peerCol = 0; peerCol < (calls ? shape.hostCols() : shape.callerCols()); peerCol++) {
            int first = peerCol * Staircase.OUTLINE_STEPS;
            Staircase theirs = Staircase.outline(peerOutline.subList(first, first + Staircase.OUTLINE_STEPS).stream()
                    .mapToLong(Long::longValue)
                    .toArray());
            for (int col = 0; col < own.size(); col++) {
                certified.set(
                        calls ? col * shape.hostCols() + peerCol : peerCol * shape.hostCols() + col,
                        own.get(col).nonZero() == 0 || theirs.certifies(own.get(col), rules, shape.rows()));
            }
        }
        return certified;
    }

    private void pass(Operand operand, Courtesy courtesy, Consumer<double[]> look) throws InterruptedException {
        try (Operand.Reader reader = operand.read()) {
            for (long first = 0; first < shape.rows(); first += shape.blockRowsFrom(first)) {
                int rows = shape.blockRowsFrom(first);
                courtesy.work(() -> {
                    for (int row = 0; row < rows; row++) {
                        look.accept(reader.next());
                    }
                });
            }
            reader.refusal().ifPresent(Survey::decline);
        }
    }

    private void glance(double[] row) {
        if (row[row.length - 1] != 0) {
            for (int col = 0; col < row.length; col++) {
                columns.get(col).glance(row[col]);
            }
        }
    }

    private void measure(double[] row) {
        for (int col = 0; col < row.length; col++) {
            columns.get(col).measure(row[col]);
        }
    }

    private static void decline(Refusal refusal) {
        throw Declined.because(refusal);
    }
}
