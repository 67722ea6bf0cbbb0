package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.larkspur.kernels.scan.VectorStack;

/**
 * Takes the short stacks of several cohorts together, over the union of their rows. A stack of one vector waits for its
 * rows two thirds as long as a stack of four, so the products that are thrown away cost less than another sweep would.
 */
final class Carpool {
    /** What sharing saves on a row, net of moving values to and from the union, in products with one vector. */
    private static final int ROW_COST = 3;

    private static final int SEATS = VectorStack.TALLEST_BLOCK;

    private final Tile union;
    private final long[] members = new long[Tile.WORDS];
    private final int[] placeInUnion = new int[Tile.ROWS];
    private final double[][] widened = new double[SEATS][Tile.ROWS];
    private final List<Tile> sharing = new ArrayList<>();
    private int height;

    Carpool(TileCache cache) {
        union = new Tile(cache);
    }

    /** Whether a cohort's products leave room for another's. */
    static boolean hasRoom(Tile tile) {
        return tile.products().height() > 0 && tile.products().height() < SEATS;
    }

    /** Takes the products that wait on the tiles, which are in descending order of their rows. */
    void multiply(List<Tile> tiles) {
        share(tiles, Tile::products, this::multiplyShared);
    }

    /** Takes the sums that wait on the tiles, likewise. */
    void accumulate(List<Tile> tiles) {
        share(tiles, Tile::sums, this::accumulateShared);
    }

    private void share(List<Tile> tiles, Function<Tile, VectorStack> stackOf, Runnable together) {
        for (int first = 0; first < tiles.size(); first++) {
            sharing.clear();
            Arrays.fill(members, 0);
            height = 0;
            for (int next = first; next < tiles.size() && height < SEATS; next++) {
                Tile tile = tiles.get(next);
                int more = stackOf.apply(tile).height();
                if (next == first && more == 0) {
                    break;
                } else if (next == first || (more > 0 && worthJoining(tile, more))) {
                    join(tile, more);
                }
            }
            if (sharing.size() > 1) {
                union.select(members, 0);
                for (int i = 0; i < union.count(); i++) {
                    placeInUnion[union.panelRows()[i]] = i;
                }
                together.run();
            }
            tiles.get(first).flush();
        }
    }

    private boolean worthJoining(Tile tile, int more) {
        if (height + more > SEATS || tile.stacked() != sharing.getFirst().stacked()) {
            return false;
        }
        int before = 0;
        int after = 0;
        for (int word = 0; word < Tile.WORDS; word++) {
            before += Long.bitCount(members[word]);
            after += Long.bitCount(members[word] | tile.members()[word]);
        }
        return after * (ROW_COST + height + more) <= before * (ROW_COST + height) + tile.count() * (ROW_COST + more);
    }

    private void join(Tile tile, int more) {
        sharing.add(tile);
        height += more;
        for (int word = 0; word < Tile.WORDS; word++) {
            members[word] |= tile.members()[word];
        }
    }

    private void multiplyShared() {
        union.stackOn(sharing.getFirst().stacked());
        for (Tile tile : sharing) {
            VectorStack own = tile.products();
            for (int j = 0; j < own.height(); j++) {
                union.products().push(own.weights(j), widened[union.products().height()], own.firstCol(), own.endCol());
            }
        }
        union.flush();
        int seat = 0;
        for (Tile tile : sharing) {
            for (int j = 0; j < tile.products().height(); j++) {
                narrow(widened[seat++], tile, tile.products().results(j));
            }
            tile.products().clear();
        }
    }

    private void accumulateShared() {
        union.stackOn(sharing.getFirst().stacked());
        for (Tile tile : sharing) {
            VectorStack own = tile.sums();
            for (int j = 0; j < own.height(); j++) {
                double[] weights = widened[union.sums().height()];
                widen(own.weights(j), tile, weights);
                union.sums().push(weights, own.results(j), own.firstCol(), own.endCol());
            }
            own.clear();
        }
        union.flush();
    }

    private void narrow(double[] ofUnion, Tile tile, double[] own) {
        int[] rows = tile.panelRows();
        for (int i = 0, count = tile.count(); i < count; i++) {
            own[i] = ofUnion[placeInUnion[rows[i]]];
        }
    }

    /** A panel's cells are finite, so a row with a weight of zero adds exactly nothing. */
    private void widen(double[] own, Tile tile, double[] ofUnion) {
        int[] rows = tile.panelRows();
        Arrays.fill(ofUnion, 0);
        for (int i = 0, count = tile.count(); i < count; i++) {
            ofUnion[placeInUnion[rows[i]]] = own[i];
        }
    }
}
