package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.filter.FilterTallies;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.WideRows;
import org.larkspur.site.store.Table;

/**
 * The operands of a table of moments, row by row, for one pass. A wide operand that has {@link WideRows} is computed
 * as each row is read, and any other a tile at a time.
 */
final class MomentRows {
    private final Map<RowExpr, WideRows> derived = new HashMap<>();
    private final Fragment.Moments moments;
    private final List<RowExpr> computed;
    private final List<RowExpr> judged;
    private final RowProgram program;

    private final long firstRow;
    private final double shareWanted;

    /** Counts the operands' filters on every row, though only some may be wanted: the gate judges the whole table. */
    private final RowProgram filters;

    MomentRows(Request request, Fragment.Moments moments) {
        this(request, moments, 0);
    }

    /** @param firstRow the site's rows before this one are not wanted */
    MomentRows(Request request, Fragment.Moments moments, long firstRow) {
        this.firstRow = firstRow;
        this.shareWanted = firstRow == 0
                ? 1
                : 1 - (double) firstRow / request.rows(moments.cohort().base());
        this.moments = moments;
        moments.operands()
                .forEach(operand -> WideRows.of(operand, request).ifPresent(table -> derived.put(operand, table)));
        this.computed = moments.operands().stream()
                .filter(operand -> !derived.containsKey(operand))
                .toList();
        // Written as a factor, the weight is judged as the filter that it may be.
        this.judged = List.of(moments.left(), moments.right(), RowExpr.ONE.zip(BinaryOp.MULTIPLY, moments.weight()));
        this.program = RowProgram.compile(request, moments.cohort(), computed, judged);
        this.filters = firstRow == 0 ? program : RowProgram.compile(request, moments.cohort(), List.of(), judged);
    }

    long firstRow() {
        return firstRow;
    }

    Fragment.Moments moments() {
        return moments;
    }

    /** The arithmetic of computing and packing a row. */
    long flopsPerRow() {
        long wanted = program.flopsPerRow()
                + derived.values().stream().mapToLong(WideRows::flopsPerRow).sum()
                + 4L * (moments.resultRows() + moments.resultCols());
        return averaged(wanted) + ofFilters(RowProgram::flopsPerRow);
    }

    /** What is spent on each wanted row, spread over all that the pass goes by. */
    long averaged(long flops) {
        return Math.max(1, Math.round(flops * shareWanted));
    }

    private long ofFilters(ToLongFunction<RowProgram> cost) {
        return filters == program ? 0 : cost.applyAsLong(filters);
    }

    /** A reader's memory, and that of a panel for each side. The sides of a plain X'X are one panel. */
    long bytesWithPanels() {
        int cols = moments.resultRows() + (isPlainSquare() ? 0 : moments.resultCols());
        return bytesPerReader() + (long) Double.BYTES * Panel.ROWS * Panel.widthFor(cols);
    }

    long bytesPerReader() {
        return program.bytesPerFrame()
                + ofFilters(RowProgram::bytesPerFrame)
                + Stream.of(moments.left(), moments.right(), moments.weight())
                        .mapToLong(operand -> (long) Double.BYTES * Panel.widthFor(operand.cols() + 1)
                                + (derived.containsKey(operand)
                                        ? derived.get(operand).bytesPerReader()
                                        : 0))
                        .sum();
    }

    private boolean isPlainSquare() {
        return moments.symmetric() && moments.weight().equals(RowExpr.ONE);
    }

    /** Empty unless the table is the X'X of {@link WideRows}, without weights. */
    Optional<WideRows> squaredColumns() {
        return Optional.ofNullable(derived.get(moments.left())).filter(_ -> isPlainSquare());
    }

    BufferNeeds footprint() {
        BufferNeeds both = new BufferNeeds();
        both.addAll(program.footprint());
        both.addAll(filters.footprint());
        derived.values().forEach(rows -> both.addAll(rows.footprint()));
        return both;
    }

    long sharedBytes() {
        return program.sharedBytes() + ofFilters(RowProgram::sharedBytes);
    }

    /** What the gate says of the row filters inside the operands, once a whole pass is over. */
    Optional<Refusal> refusal() {
        return filters.refusal(judged);
    }

    FilterTallies tallies() {
        return filters.tallies();
    }

    MomentRows.Reader newReader() {
        return new MomentRows.Reader();
    }

    /** For one thread. A side's row ends in a one and is padded for {@link Panel#add}; the next call overwrites it. */
    final class Reader {
        private final RowProgram.Frame frame = program.newFrame();
        private final RowProgram.Frame counting = filters == program ? frame : filters.newFrame();
        private final Operand left = new Operand(moments.left());
        private final Operand right = new Operand(moments.right());
        private final Operand weight = new Operand(moments.weight());
        private Tile tile;

        /** @return the first of the tile's rows that is wanted; only those from there on may be read */
        int load(Tile next) {
            tile = next;
            long inBlock = firstRow - (long) next.block() * Table.BLOCK_ROWS;
            int first = inBlock >= Table.BLOCK_ROWS ? next.count() : 0;
            while (inBlock > 0 && first < next.count() && next.rows()[first] < inBlock) {
                first++;
            }
            counting.run(next);
            if (counting != frame && first < next.count()) {
                frame.run(next);
            }
            return first;
        }

        double[] left(int row) {
            return left.read(row);
        }

        /** See {@link WideRows.Reader#markNonZero}. */
        void markNonZeroOnTheLeft(int[] columns, boolean[] marks) {
            if (left.reader == null) {
                Arrays.fill(marks, true);
            } else {
                left.reader.markNonZero(tile, columns, marks);
            }
        }

        double[] right(int row) {
            return right.read(row);
        }

        double weight(int row) {
            return weight.read(row)[0];
        }

        void finish() {
            counting.finish();
        }

        private final class Operand {
            private final int cols;
            private final WideRows.Reader reader;
            private final double[] values;
            private final double[] cells;

            Operand(RowExpr expr) {
                cols = expr.cols();
                reader = derived.containsKey(expr) ? derived.get(expr).newReader() : null;
                values = reader == null ? frame.values(computed.indexOf(expr)) : null;
                cells = new double[Panel.widthFor(cols + 1)];
                cells[cols] = 1;
            }

            double[] read(int row) {
                if (reader == null) {
                    System.arraycopy(values, row * cols, cells, 0, cols);
                } else {
                    System.arraycopy(reader.row(tile, row), 0, cells, 0, cols);
                }
                return cells;
            }
        }
    }
}
