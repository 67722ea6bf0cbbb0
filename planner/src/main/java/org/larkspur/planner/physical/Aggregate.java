package org.larkspur.planner.physical;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;

/**
 * One of the script's aggregates after the logical rewrites, with the legal ways to answer it.
 *
 * @param premises what the rewrites took for granted
 * @param pieces one for each group of sites; none if no site could compute it from its rows
 * @param bilinear present if it follows from tables that the sites can build
 * @param joined present if it is a logistic gradient over two sites' columns, and they allow that
 */
public record Aggregate(
        CallSite origin,
        Fragment written,
        Fragment rewritten,
        Set<Bound> premises,
        List<SeparateSites.Piece> pieces,
        Optional<Bilinear> bilinear,
        Optional<JoinLogit.Joined> joined) {
    public boolean isLegal() {
        return allows(GramPlace.SCAN) || allows(GramPlace.CENTRE) || joined.isPresent();
    }

    public boolean allows(GramPlace place) {
        return switch (place) {
            case SCAN -> !pieces.isEmpty();
            case SITES -> split().isPresent();
            case CENTRE -> bilinear.isPresent();
        };
    }

    public List<Coverage> needs() {
        return bilinear.map(Bilinear::needs).orElse(List.of());
    }

    /** Present if it can be taken apart into products with an X'X that one group of sites keeps, and small tables. */
    Optional<Bilinear.Split> split() {
        return bilinear.filter(_ -> pieces.size() == 1 && pieces.getFirst().isWhole())
                .flatMap(Bilinear::split);
    }
}
