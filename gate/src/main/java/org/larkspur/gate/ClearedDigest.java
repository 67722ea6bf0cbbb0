package org.larkspur.gate;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Partial;

/** A cleared aggregate without its numbers, which can then wait on a disk. It clears those very numbers again, and no others. */
public final class ClearedDigest {
    private final boolean isTable;
    private final List<Lineage> hashes;
    private final OptionalLong minRows;
    private final boolean countsOutcome;

    public ClearedDigest(Cleared cleared) {
        isTable = cleared.partial() instanceof MomentTable;
        hashes = hashesOf(numbersOf(cleared));
        minRows = cleared.minRows();
        countsOutcome = cleared.countsOutcome();
    }

    public static List<Matrix> numbersOf(Cleared cleared) {
        return switch (cleared.partial()) {
            case Cells(Matrix values, Optional<Matrix> cancelled) ->
                Stream.concat(Stream.of(values), cancelled.stream()).toList();
            case MomentTable(Matrix left, Matrix right, Matrix cells, Optional<Matrix> sizes) ->
                Stream.concat(Stream.of(left, right, cells), sizes.stream()).toList();
        };
    }

    /** Empty unless these are what {@link #numbersOf} gave. */
    public Optional<Cleared> with(List<Matrix> numbers) {
        if (!hashesOf(numbers).equals(hashes)) {
            return Optional.empty();
        }
        Partial partial = isTable
                ? new MomentTable(
                        numbers.get(0),
                        numbers.get(1),
                        numbers.get(2),
                        numbers.stream().skip(3).findFirst())
                : new Cells(numbers.get(0), numbers.stream().skip(1).findFirst());
        return Optional.of(new Cleared(partial, minRows, countsOutcome));
    }

    private static List<Lineage> hashesOf(List<Matrix> numbers) {
        return numbers.stream().map(Matrix::lineage).toList();
    }
}
