package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** A row expression as a sum of terms, with a {@link LinearColumn} for each of its columns in each. */
record LinearForm(Map<Term, LinearColumn[]> terms, int cols) {
    /** The script rounded each row at the level that it then took off. Beyond this, those errors outgrow a perturbed run's. */
    private static final double LEAST_LEVEL = 0x1p-10;

    static LinearForm atom(RowExpr atom) {
        return single(new Term(atom, List.of()), atom.cols(), LinearColumn::column);
    }

    static LinearForm constant(Matrix row) {
        return single(Term.CONSTANT, row.cols(), col -> LinearColumn.constant(row.get(0, col)));
    }

    static LinearForm concat(List<LinearForm> parts) {
        int cols = parts.stream().mapToInt(LinearForm::cols).sum();
        Map<Term, LinearColumn[]> terms = new LinkedHashMap<>();
        int first = 0;
        for (LinearForm part : parts) {
            for (Map.Entry<Term, LinearColumn[]> term : part.terms.entrySet()) {
                LinearColumn[] lines = terms.computeIfAbsent(term.getKey(), _ -> lines(cols, _ -> LinearColumn.ZERO));
                System.arraycopy(term.getValue(), 0, lines, first, part.cols);
            }
            first += part.cols;
        }
        return withConstantsAbsorbed(terms, cols);
    }

    boolean isConstant() {
        return terms.size() == 1 && terms.containsKey(Term.CONSTANT);
    }

    /** Whether it is some columns of one atom, none of them weighted or scaled. */
    boolean isPlain() {
        return terms.size() == 1
                && terms.keySet().stream().allMatch(term -> term.weights().isEmpty())
                && terms.values().stream().flatMap(Arrays::stream).allMatch(LinearColumn::isUnscaled);
    }

    /** Whether it is many columns of one atom that is no dataset, none of them weighted. */
    boolean isComputedMatrix() {
        Term term = terms.keySet().iterator().next();
        return terms.size() == 1
                && term.weights().isEmpty()
                && Math.min(cols, term.atom().cols()) > Bilinear.NARROW
                && widthOfDataset() == 0;
    }

    /** Whether it is one column of one atom, with a constant taken off. */
    boolean isShiftedColumn() {
        return cols == 1
                && terms.size() == 1
                && terms.keySet().stream().allMatch(term -> term.weights().isEmpty())
                && terms.values().stream().allMatch(lines -> lines[0].shift().length == 1 && lines[0].shift()[0] != 0);
    }

    /** Whether some column of it is made of several columns of its atoms. */
    boolean combinesColumns() {
        return IntStream.range(0, cols)
                .anyMatch(col -> terms.values().stream()
                                .mapToInt(lines -> lines[col].index().length)
                                .sum()
                        > 1);
    }

    /** Zero unless it is made of one dataset's columns and nothing else. */
    int widthOfDataset() {
        Term term = terms.keySet().iterator().next();
        return terms.size() == 1 && term.weights().isEmpty() && term.atom().op() instanceof RowOp.Source
                ? term.atom().cols()
                : 0;
    }

    boolean hasAtomsOf(LinearForm other) {
        return !other.isConstant() && terms.keySet().containsAll(other.terms.keySet());
    }

    /** Whether in some column next to nothing is left of the two forms that were added to give this one. */
    boolean isRemnantOf(LinearForm one, LinearForm other) {
        return IntStream.range(0, cols).anyMatch(col -> {
            double slopes = one.slopes(col) + other.slopes(col);
            return SafeRange.cancels(slopes(col), slopes)
                    || (slopes > 0 && level(col) < LEAST_LEVEL * (one.level(col) + other.level(col)));
        });
    }

    /** Whether in some column the two had a level that dwarfs all that is left, and so has rounded it in each row. */
    boolean shedsOffsetOf(LinearForm one, LinearForm other) {
        return IntStream.range(0, cols)
                .anyMatch(col -> SafeRange.cancels(
                        one.slopes(col) + other.slopes(col) + level(col), one.level(col) + other.level(col)));
    }

    /** Whether no column's coefficients are so large or so small that moving them outside a sum could change it. */
    boolean isWithin(double largest) {
        DoublePredicate fits = size -> size == 0 || (size >= 1 / largest && size <= largest);
        for (LinearColumn[] lines : terms.values()) {
            for (LinearColumn line : lines) {
                if (!fits.test(line.slopes()) || !fits.test(line.slopes() + Math.abs(line.level()))) {
                    return false;
                }
            }
        }
        return true;
    }

    private double slopes(int col) {
        return total(col, LinearColumn::slopes);
    }

    private double level(int col) {
        return Math.abs(total(col, LinearColumn::level));
    }

    private double total(int col, ToDoubleFunction<LinearColumn> measure) {
        double total = 0;
        for (LinearColumn[] lines : terms.values()) {
            total += measure.applyAsDouble(lines[col]);
        }
        return total;
    }

    long coefficients() {
        long count = 0;
        for (LinearColumn[] lines : terms.values()) {
            count += LinearColumn.coefficientsOf(lines);
        }
        return count;
    }

    long bytes() {
        return terms.values().stream().mapToLong(LinearColumn::bytesOf).sum();
    }

    long mostColumnsInUse() {
        return Math.min(
                coefficients(),
                terms.keySet().stream().mapToLong(term -> term.atom().cols()).sum());
    }

    LinearForm select(int[] columns) {
        return rebuilt(columns.length, (_, lines, col) -> lines[columns[col]]);
    }

    /** A single column repeated, as an element-wise operator would repeat it. */
    LinearForm widenedTo(int width) {
        return width == cols ? this : select(new int[width]);
    }

    LinearForm times(Matrix factor) {
        return rebuilt(
                factor.cols(),
                (term, lines, col) -> LinearColumn.sum(
                        lines, row -> factor.get(row, col), term.atom().cols()));
    }

    /** Multiplies or divides by a constant form of the same width. */
    LinearForm scaled(BinaryOp function, LinearForm constant) {
        LinearColumn[] by = constant.terms.get(Term.CONSTANT);
        return rebuilt(cols, (_, lines, col) -> lines[col].scaled(function, by[col].offset()));
    }

    LinearForm negated() {
        return rebuilt(cols, (_, lines, col) -> lines[col].scaled(BinaryOp.MULTIPLY, -1));
    }

    /** With NaN for every coefficient, so that whatever is worked out from it is refused. */
    LinearForm spoiled() {
        return rebuilt(cols, (_, lines, col) -> lines[col].scaled(BinaryOp.MULTIPLY, Double.NaN));
    }

    LinearForm weightedBy(List<RowExpr> weights) {
        Map<Term, LinearColumn[]> weighted = new LinkedHashMap<>();
        terms.forEach((term, lines) -> weighted.put(term.weightedBy(weights), lines));
        return new LinearForm(weighted, cols);
    }

    LinearForm plus(LinearForm other) {
        Map<Term, LinearColumn[]> sum = new LinkedHashMap<>(terms);
        other.terms.forEach((term, added) -> sum.merge(
                term,
                added,
                (mine, theirs) -> lines(
                        cols,
                        col -> LinearColumn.sum(
                                new LinearColumn[] {mine[col], theirs[col]},
                                _ -> 1,
                                term.atom().cols()))));
        return withConstantsAbsorbed(sum, cols);
    }

    /** A constant needs no table of its own where another term has the same weights. */
    private static LinearForm withConstantsAbsorbed(Map<Term, LinearColumn[]> terms, int cols) {
        for (Term constant : terms.keySet().stream().filter(Term::isConstant).toList()) {
            List<Term> hosts = terms.keySet().stream()
                    .filter(term -> !term.isConstant() && term.weights().equals(constant.weights()))
                    .toList();
            if (!hosts.isEmpty()) {
                LinearColumn[] added = terms.remove(constant);
                hosts.forEach(host -> terms.put(host, terms.get(host).clone()));
                for (int col = 0; col < cols; col++) {
                    absorb(hosts.stream().map(terms::get).toList(), col, added[col].offset());
                }
            }
        }
        return new LinearForm(terms, cols);
    }

    /** The constant goes to the term that makes this column, where it may be that column's mean. */
    private static void absorb(List<LinearColumn[]> hosts, int col, double value) {
        List<LinearColumn[]> makers =
                hosts.stream().filter(lines -> lines[col].index().length > 0).toList();
        LinearColumn[] host = (makers.isEmpty() ? hosts : makers).getFirst();
        // Several terms were added, and so rounded, before the constant met them.
        host[col] = makers.size() > 1 ? host[col].offsetBy(value) : host[col].plus(value);
    }

    private interface LineRule {
        LinearColumn apply(Term term, LinearColumn[] lines, int col);
    }

    private LinearForm rebuilt(int width, LineRule rule) {
        Map<Term, LinearColumn[]> result = new LinkedHashMap<>();
        terms.forEach((term, lines) -> result.put(term, lines(width, col -> rule.apply(term, lines, col))));
        return new LinearForm(result, width);
    }

    private static LinearForm single(Term term, int cols, IntFunction<LinearColumn> line) {
        return new LinearForm(Map.of(term, lines(cols, line)), cols);
    }

    private static LinearColumn[] lines(int count, IntFunction<LinearColumn> line) {
        LinearColumn[] lines = new LinearColumn[count];
        Arrays.setAll(lines, line);
        return lines;
    }
}
