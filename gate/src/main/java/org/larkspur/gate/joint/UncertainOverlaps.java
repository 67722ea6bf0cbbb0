package org.larkspur.gate.joint;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.protocol.masked.SecretCountShape;

/**
 * The pairs of a set of the caller's rows and a set of the host's that must share no rows or enough, and of which neither
 * site can tell. A set goes by its position in its site's outline. Both sites add the same pairs in the same order.
 */
public final class UncertainOverlaps {
    /** @param row the caller's set among {@link #callerSets}, as {@code col} is the host's among {@link #hostSets} */
    public record Pair(int row, int col) {}

    private final Map<Integer, Integer> rows = new LinkedHashMap<>();
    private final Map<Integer, Integer> cols = new LinkedHashMap<>();
    private final Map<Pair, Long> leastShared = new LinkedHashMap<>();
    private final Set<Pair> mustMeet = new HashSet<>();

    private final boolean graded;

    /** @param graded as in {@link SecretCountShape} */
    UncertainOverlaps(boolean graded) {
        this.graded = graded;
    }

    /** If a pair falls short. */
    public Refusal refusal() {
        return graded ? Refusal.UNCERTIFIED_SUM : Refusal.FEW_SHARED_ROWS;
    }

    /** The same for sets that may not even share no rows. */
    void addMustMeet(int callerSet, int hostSet, long least) {
        add(callerSet, hostSet, least);
        mustMeet.add(new Pair(rows.get(callerSet), cols.get(hostSet)));
    }

    /** @throws Declined if there are more than a count can settle */
    void add(int callerSet, int hostSet, long least) {
        Pair pair = new Pair(
                rows.computeIfAbsent(callerSet, _ -> rows.size()), cols.computeIfAbsent(hostSet, _ -> cols.size()));
        leastShared.merge(pair, least, Math::max);
        if (!SecretCountShape.fits(rows.size(), cols.size(), leastShared.size())) {
            throw Declined.because(Refusal.UNCERTIFIED_CELL);
        }
    }

    boolean isEmpty() {
        return leastShared.isEmpty();
    }

    public SecretCountShape order(long all) {
        return new SecretCountShape(all, rows.size(), cols.size(), leastShared.size(), graded);
    }

    public Set<Integer> callerSets() {
        return rows.keySet();
    }

    public Set<Integer> hostSets() {
        return cols.keySet();
    }

    public Set<Pair> pairs() {
        return leastShared.keySet();
    }

    /** In the order of the pairs: the least count that is too few, which is 1 if the sets need not meet. */
    public long[] leastRefused() {
        return pairs().stream()
                .mapToLong(pair -> mustMeet.contains(pair) ? 0 : 1)
                .toArray();
    }

    /** In the order of the pairs. */
    public long[] leastShared(SecretCountShape order) {
        return leastShared.values().stream()
                .mapToLong(least -> least * order.wholeRow())
                .toArray();
    }
}
