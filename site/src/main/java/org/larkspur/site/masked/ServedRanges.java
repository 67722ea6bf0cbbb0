package org.larkspur.site.masked;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.gate.Rules;

/**
 * Where this site, as a host, has cut its rows into callers' ranges. A product tells the host's column sums over its
 * range. Two cuts a few rows apart would give away the sums between them: those of a lender too small to take part, say.
 */
final class ServedRanges {
    private static final int MOST_TABLES = 4096;

    /** Not one dataset's, since a fragment may read the columns of any other with the same keys. */
    private record Rows(DataVersion version, KeyDigest keys) {}

    private final Lru<Rows, NavigableSet<Long>> made = new Lru<>(MOST_TABLES);

    /** Whether both ends of the range are at other cuts or well clear of them. If so, they are cuts from now on. */
    synchronized boolean admit(DataVersion version, Holding holding, long first, long rows, Rules rules) {
        Rows table = new Rows(version, holding.keys());
        NavigableSet<Long> cuts =
                made.find(table).orElseGet(() -> made.keep(table, new TreeSet<>(List.of(0L, holding.rows()))));
        List<Long> ends = List.of(first, first + rows);
        if (rules.few(rows)
                || ends.stream()
                        .anyMatch(end -> rules.few(end - cuts.floor(end)) || rules.few(cuts.ceiling(end) - end))) {
            return false;
        }
        cuts.addAll(ends);
        return true;
    }
}
