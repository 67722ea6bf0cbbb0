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

    /**
     * The checks that together confirm some of the cells to be exact. There are none if the recipe is too long to be checked.
     *
     * @param parts the sums that are checked in place of an aggregate over several groups of sites
     */
    public List<WantedCheck> checksOf(BitSet some, List<Fragment> parts) {
        Optional<RangeCheck> ofBlock = some.equals(cells) ? Optional.empty() : WholeSums.checkOfBlock(aggregate, some);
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
