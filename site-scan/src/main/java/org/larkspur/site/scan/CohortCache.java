package org.larkspur.site.scan;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.Allowance;
import org.larkspur.site.memory.CohortName;

/** The rows of recent cohorts, one bit each, within a quarter of the memory budget. The least recently used go first. */
public final class CohortCache {
    private static final int SHARE_OF_BUDGET = 4;
    private static final int ENTRY_BYTES = 1024;

    private final Allowance budget;
    private final Map<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    private record Key(CohortName cohort, Rules rules) {}

    /** Stays in the cache for as long as a pass uses it. */
    static final class Entry {
        private final Key key;
        private final long[] bits;
        private PassResult pass;
        private int users = 1;

        private Entry(Key key, long[] bits) {
            this.key = key;
            this.bits = bits;
        }

        long[] bits() {
            return bits;
        }

        PassResult pass() {
            return pass;
        }
    }

    public CohortCache(Allowance budget) {
        this.budget = budget;
    }

    /** A cohort that has been surveyed in full. */
    synchronized Optional<Entry> use(CohortName cohort, Rules rules) {
        Entry entry = entries.get(new Key(cohort, rules));
        if (entry == null || entry.pass == null) {
            return Optional.empty();
        }
        entry.users++;
        return Optional.of(entry);
    }

    /** An entry for a survey to fill, unless another is filling one or there is no room. */
    synchronized Optional<Entry> start(CohortName cohort, Rules rules) {
        Key key = new Key(cohort, rules);
        if (entries.containsKey(key) || !makeRoom(bytesFor(cohort))) {
            return Optional.empty();
        }
        Entry entry = new Entry(key, new long[wordsFor(cohort)]);
        entries.put(key, entry);
        return Optional.of(entry);
    }

    synchronized void complete(Entry entry, PassResult pass) {
        entry.pass = pass;
    }

    synchronized void release(Entry entry) {
        if (--entry.users == 0 && entry.pass == null) {
            entries.remove(entry.key);
            giveBack(entry);
        }
    }

    private boolean makeRoom(long wanted) {
        Iterator<Entry> oldestFirst = entries.values().iterator();
        while (bytes + wanted > budget.limit() / SHARE_OF_BUDGET || !budget.tryTake(wanted)) {
            if (!oldestFirst.hasNext()) {
                return false;
            }
            Entry entry = oldestFirst.next();
            if (entry.users == 0) {
                oldestFirst.remove();
                giveBack(entry);
            }
        }
        bytes += wanted;
        return true;
    }

    private void giveBack(Entry entry) {
        long size = bytesFor(entry.key.cohort());
        bytes -= size;
        budget.giveBack(size);
    }

    private static int wordsFor(CohortName cohort) {
        return Math.toIntExact(Math.ceilDiv(cohort.rows(), Tile.ROWS) * Tile.WORDS);
    }

    private static long bytesFor(CohortName cohort) {
        return (long) wordsFor(cohort) * Long.BYTES + ENTRY_BYTES;
    }
}
