package org.larkspur.planner.physical;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.physical.SeparateSites.Piece;

/** Cuts a product that is too large for one pass at a site into tiles. Of an X'X it takes one triangle, so the result is symmetric. */
final class ProductTiles {
    /** What a pass has room for, even if the columns are shifted. */
    private static final long MOST_CELLS = 1_300_000;

    private static final int LONGEST_SIDE = 1000;

    private ProductTiles() {}

    static List<Piece> of(List<Piece> pieces) {
        List<Piece> tiles = new ArrayList<>();
        for (Piece piece : pieces) {
            if (piece.fragment() instanceof Fragment.Cross product
                    && (long) product.resultRows() * product.resultCols() > MOST_CELLS) {
                cut(piece, product, tiles);
            } else {
                tiles.add(piece);
            }
        }
        return tiles;
    }

    private static void cut(Piece piece, Fragment.Cross product, List<Piece> tiles) {
        boolean symmetric = product.left().equals(product.right()) && Arrays.equals(piece.rows(), piece.cols());
        List<int[]> lefts = bandsOf(product.left());
        List<int[]> rights = bandsOf(product.right());
        for (int i = 0; i < lefts.size(); i++) {
            for (int j = symmetric ? i : 0; j < rights.size(); j++) {
                tiles.add(new Piece(
                        new Fragment.Cross(
                                product.cohort(),
                                product.left().select(lefts.get(i)),
                                product.right().select(rights.get(j))),
                        placed(lefts.get(i), piece.rows()),
                        placed(rights.get(j), piece.cols()),
                        symmetric && i != j));
            }
        }
    }

    private static List<int[]> bandsOf(RowExpr side) {
        int count = Math.ceilDiv(side.cols(), LONGEST_SIDE);
        return IntStream.range(0, count)
                .mapToObj(band -> IntStream.range(band * side.cols() / count, (band + 1) * side.cols() / count)
                        .toArray())
                .toList();
    }

    /** @param positions null if the piece is the whole aggregate */
    private static int[] placed(int[] band, int[] positions) {
        return positions == null
                ? band
                : Arrays.stream(band).map(at -> positions[at]).toArray();
    }
}
