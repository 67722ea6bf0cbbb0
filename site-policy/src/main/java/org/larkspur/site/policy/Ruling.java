package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.gate.Verdict;

/** What the {@link PartRule} makes of one fragment, before its pass. */
sealed interface Ruling {
    /** It needs no pass. */
    record Decided(Verdict verdict) implements Ruling {}

    /** It goes to the scan and the gate. Of a table, these columns of each side are withheld. */
    record Admitted(BitSet left, BitSet right) implements Ruling {
        static final Admitted WHOLE = new Admitted(new BitSet(), new BitSet());
    }

    /** @param smallest the rows of its smallest group */
    record Listed(Fragment.Groups asked, GroupList list, OptionalLong smallest) implements Ruling {}

    static Ruling refusing(Refusal refusal) {
        return new Decided(new Verdict.Refused(refusal));
    }

    /** What holds if another lender's range has that ruling. */
    default Ruling and(Ruling other) {
        return switch (this) {
            case Admitted own
            when other instanceof Admitted(BitSet left, BitSet right) ->
                new Admitted(union(own.left, left), union(own.right, right));
            // The first list is that of all the rows, and each common group is a union of its groups.
            case Listed own
            when other instanceof Listed(var asked, GroupList list, OptionalLong _) ->
                new Listed(asked, GroupList.common(asked, List.of(own.list, list)), own.smallest);
            case Decided _ -> this;
            case Admitted _, Listed _ -> other;
        };
    }

    private static BitSet union(BitSet some, BitSet more) {
        BitSet all = (BitSet) some.clone();
        all.or(more);
        return all;
    }
}
