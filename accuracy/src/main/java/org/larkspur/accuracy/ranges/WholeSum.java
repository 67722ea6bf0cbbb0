package org.larkspur.accuracy.ranges;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;

/**
 * An aggregate with cells that came out whole, and may yet have been rounded. See {@link WholeSums}.
 *
 * @param zeros those of the cells that are zero
 */
public record WholeSum(Fragment aggregate, int line, BitSet cells, BitSet zeros) {

    /** Two parts of some cells that the sites do not confirm together. The zeros, as the likelier cause, come second. */
    public List<BitSet> divide(BitSet some) {
        BitSet first = (BitSet) some.clone();
        first.andNot(zeros);
        if (first.isEmpty() || first.equals(some)) {
            first.clear();
            some.stream().limit(some.cardinality() / 2).forEach(first::set);
        }
        BitSet second = (BitSet) some.clone();
        second.andNot(first);
        return List.of(first, second);
    }

    /** Of a product, that of only the columns which meet in some of its cells. */
    public Optional<WholeSum> blockOf(BitSet some) {
        if (!(aggregate instanceof Fragment.Cross cross)) {
            return Optional.empty();
        }
        int width = aggregate.resultCols();
        int[] rows = some.stream().map(cell -> cell / width).distinct().toArray();
        int[] cols = some.stream().map(cell -> cell % width).sorted().distinct().toArray();
        BitSet inBlock = new BitSet();
        BitSet zerosInBlock = new BitSet();
        for (int cell = 0; cell < rows.length * cols.length; cell++) {
            int own = rows[cell / cols.length] * width + cols[cell % cols.length];
            inBlock.set(cell, some.get(own));
            zerosInBlock.set(cell, some.get(own) && zeros.get(own));
        }
        Fragment block = new Fragment.Cross(
                cross.cohort(), cross.left().select(rows), cross.right().select(cols));
        return Optional.of(new WholeSum(block, line, inBlock, zerosInBlock));
    }

    /**
     * The checks that together confirm some of the cells to be exact. There are none if the recipe is too long to be checked.
     *
     * @param parts the sums that are checked in place of an aggregate over several groups of sites
     */
    public List<WantedCheck> checksOf(BitSet some, List<Fragment> parts) {
        Optional<RangeCheck> ofBlock = some.equals(cells) || WholeSums.isCheckedByCell(aggregate)
                ? Optional.empty()
                : blockOf(some)
                        .filter(block -> WholeSums.isCheckedByCell(block.aggregate))
                        .flatMap(block -> WholeSums.checkOf(block.aggregate, block.cells::get));
        List<Optional<RangeCheck>> checks = parts.isEmpty()
                ? List.of(ofBlock.or(() -> WholeSums.checkOf(aggregate, some::get)))
                : parts.stream().map(part -> WholeSums.checkOf(part, _ -> true)).toList();
        return checks.contains(Optional.<RangeCheck>empty())
                ? List.of()
                : checks.stream()
                        .map(check -> new WantedCheck(check.orElseThrow(), line))
                        .toList();
    }
}
