package org.larkspur.accuracy.ranges;

import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.Matrix;

/** Holds aggregates outside the heap, for a history that has grown long. */
public interface AnswerStore {
    AnswerStore NONE = _ -> Optional.empty();

    /** What reads the answer back. Empty if there is no room for it. */
    Optional<Supplier<Matrix>> put(Matrix answer);

    /** No answer that has been put will be read again. */
    default void clear() {}
}
