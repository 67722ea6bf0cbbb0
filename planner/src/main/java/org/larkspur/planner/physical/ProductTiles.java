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
    /** What a pass has room for, even if one side is shifted. */
    private static final long MOST_CELLS = 1_300_000;

    /** Leaves room for two shifted sides, whose stored columns a site multiplies too. */
    private static final int CELLS_OF_A_TILE = 400_000;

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
        boolean cutsRight = product.right().cols() <= product.left().cols();
        RowExpr wide = cutsRight ? product.left() : product.right();
        int narrow = Math.min(product.left().cols(), product.right().cols());
        int count = Math.ceilDiv(narrow, Math.max(1, CELLS_OF_A_TILE / widthAtASite(wide)));
        for (int i = 0; i < count; i++) {
            int end = (i + 1) * narrow / count;
            int[] band = IntStream.range(i * narrow / count, end).toArray();
            int[] across = IntStream.range(0, symmetric ? end : wide.cols()).toArray();
            int[] rows = cutsRight ? across : band;
            int[] cols = cutsRight ? band : across;
            Fragment tile = new Fragment.Cross(
                    product.cohort(),
                    product.left().select(rows),
                    product.right().select(cols));
            tiles.add(new Piece(tile, placed(rows, piece.rows()), placed(cols, piece.cols()), symmetric));
        }
    }

    /** A site multiplies by all of a dataset's columns, whichever of them are wanted. */
    private static int widthAtASite(RowExpr side) {
        return RowExpr.inputsFirst(List.of(side)).stream()
                .mapToInt(RowExpr::cols)
                .max()
                .orElseThrow();
    }

    /** @param positions null if the piece is the whole aggregate */
    private static int[] placed(int[] band, int[] positions) {
        return positions == null
                ? band
                : Arrays.stream(band).map(at -> positions[at]).toArray();
    }
}
