package org.larkspur.algebra.groups;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;

/**
 * The answer to a {@link Fragment.Groups}, and its form as cells. Each column has the same number of lines.
 *
 * <p>Its first line says whether it is summable, has the position of its {@link ColumnGroups.Gaps} from 0, and then its fill. A line
 * for each piece follows: its group from 1, its low, high and mode, the edge above it, its floor, and whether it is one value. The other lines are zeros.
 */
public record GroupList(List<ColumnGroups> byColumn) {
    public GroupList {
        byColumn = List.copyOf(byColumn);
    }

    /** @throws IllegalArgumentException if the cells are no such list */
    public static GroupList of(Fragment.Groups asked, Matrix cells) {
        if (cells.rows() != asked.resultRows() || cells.cols() != asked.resultCols()) {
            throw new IllegalArgumentException("the cells do not fit the fragment");
        }
        int lines = 1 + asked.mostPieces();
        return new GroupList(IntStream.range(0, asked.columns().cols())
                .mapToObj(column -> columnAt(cells, column * lines, lines))
                .toList());
    }

    private static ColumnGroups columnAt(Matrix cells, int first, int lines) {
        List<GroupPiece> pieces = IntStream.range(first + 1, first + lines)
                .filter(line -> cells.get(line, 0) != 0)
                .mapToObj(line -> new GroupPiece(
                        (int) cells.get(line, 0) - 1, cells.get(line, 1), cells.get(line, 2), cells.get(line, 3)))
                .toList();
        ColumnGroups.Gaps[] kinds = ColumnGroups.Gaps.values();
        ColumnGroups.Gaps gaps = kinds[Math.clamp((long) cells.get(first, 1), 0, kinds.length - 1)];
        return new ColumnGroups(pieces, gaps, cells.get(first, 2), cells.get(first, 0) == 1);
    }

    /** It tells only which columns pass. */
    public static GroupList ofVerdicts(int columns, IntPredicate passes) {
        return new GroupList(IntStream.range(0, columns)
                .mapToObj(
                        column -> new ColumnGroups(List.of(), ColumnGroups.Gaps.NONE, Double.NaN, passes.test(column)))
                .toList());
    }

    /** The finest groups that are unions of each site's own. */
    public static GroupList common(Fragment.Groups asked, List<GroupList> lists) {
        return new GroupList(IntStream.range(0, asked.columns().cols())
                .mapToObj(column -> CommonGroups.of(
                        lists.stream().map(list -> list.byColumn.get(column)).toList(), asked.levels() > 0))
                .toList());
    }

    /** A fragment that asks only for facts gets no pieces. */
    public Cells toCells(Fragment.Groups asked) {
        int width = asked.resultCols();
        double[] cells = new double[asked.resultRows() * width];
        for (int column = 0; column < byColumn.size(); column++) {
            List<double[]> lines = linesOf(byColumn.get(column), asked);
            for (int line = 0; line < lines.size(); line++) {
                System.arraycopy(lines.get(line), 0, cells, (column * (1 + asked.mostPieces()) + line) * width, width);
            }
        }
        return new Cells(new Matrix(asked.resultRows(), width, cells));
    }

    private static List<double[]> linesOf(ColumnGroups column, Fragment.Groups asked) {
        List<GroupPiece> pieces = asked.use() == Fragment.Groups.Use.FACTS ? List.of() : column.pieces();
        if (pieces.size() > asked.mostPieces()) {
            throw new IllegalArgumentException("too many pieces");
        }
        int gaps = List.of(ColumnGroups.Gaps.values()).indexOf(column.gaps());
        List<double[]> lines = new ArrayList<>();
        lines.add(new double[] {column.summable() ? 1 : 0, gaps, column.fill(), 0, 0, 0, 0});
        for (int at = 0; at < pieces.size(); at++) {
            GroupPiece piece = pieces.get(at);
            boolean isTop = at + 1 == pieces.size() || pieces.get(at + 1).isGaps();
            double edge = isTop || asked.levels() > 0
                    ? Double.POSITIVE_INFINITY
                    : piece.edgeBefore(pieces.get(at + 1)).orElse(piece.high());
            lines.add(new double[] {
                piece.group() + 1,
                piece.low(),
                piece.high(),
                piece.mode(),
                edge,
                piece.floor(),
                piece.isOneValue() ? 1 : 0
            });
        }
        return lines;
    }
}
