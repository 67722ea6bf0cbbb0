package org.larkspur.algebra.fragment;

import java.util.Optional;
import org.larkspur.algebra.Matrix;

/**
 * The answer to every fragment but {@link Fragment.Moments}.
 *
 * @param cancelled present if some sum has been rounded at more than its own size, and so has fewer digits than it shows.
 *     For each such cell it holds that size as a power of two (but see {@link Gradients}), and for the others zero. It is infinite if finite
 *     terms may have overflowed on their way.
 */
public record Cells(Matrix values, Optional<Matrix> cancelled) implements Partial {
    public Cells {
        if (cancelled.isPresent() && cancelled.get().values().length != values.values().length) {
            throw new IllegalArgumentException("the sizes do not fit the cells");
        }
    }

    public Cells(Matrix values) {
        this(values, Optional.empty());
    }
}
