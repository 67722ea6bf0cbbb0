package org.larkspur.algebra.fragment;

import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;

/**
 * The points of a descent's path, as the columns of {@code basis %*% mixing}. A path of 300 points has a rank of 25 to
 * 70, so its factors are far smaller than it is, and far cheaper to multiply a row with.
 *
 * @param basis has a row for each column of the design
 * @param mixing is empty if the basis's own columns are the points
 */
public record PathPoints(Matrix basis, Optional<Matrix> mixing) {
    /** A site refuses a longer path, or a wider basis, as too large. */
    public static final int MOST = 2048;

    public PathPoints {
        if (basis.cols() == 0
                || (mixing.isPresent()
                        && (mixing.get().rows() != basis.cols() || mixing.get().cols() == 0))) {
            throw new IllegalArgumentException("a path has no points, or its factors do not fit");
        }
    }

    public PathPoints(Matrix points) {
        this(points, Optional.empty());
    }

    public int count() {
        return mixing.orElse(basis).cols();
    }

    public Lineage lineage() {
        Lineage.Builder hash = Lineage.of("path points").add(basis.lineage());
        mixing.ifPresent(factor -> hash.add(factor.lineage()));
        return hash.build();
    }
}
