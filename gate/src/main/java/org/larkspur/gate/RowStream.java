package org.larkspur.gate;

import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;

/** The values of some expressions on a range of rows, in key order, a few rows at a time. */
public interface RowStream extends AutoCloseable {
    /** Moves on to the next few rows, and returns how many they are: none at the end. */
    int advance();

    /** An expression's values on those rows, row-major. Read them only. */
    double[] values(int root);

    /** What rule 5 says of the filters inside the expressions. Ask once, after the last row. */
    Optional<Refusal> refusal();

    @Override
    void close();
}
