package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.value.MemoryAccount;

/** Charges a job for the answers to a round trip before it is made. The charge stands until the next. */
final class AnswerMemory {
    /**
     * Jobs that ask for a table together get the same bytes, and so {@linkplain MomentCopies one object}. A job that asks later
     * pays again, since a site may have dropped the table by then, and round otherwise when it builds it anew.
     */
    private static final Duration TOGETHER = Duration.ofSeconds(2);

    private record Table(Lineage fragment, Map<SiteId, DataVersion> versions, long period) {}

    private final MemoryAccount memory = MemoryAccount.current();
    private final Map<SiteId, DataVersion> versions;

    AnswerMemory(Map<SiteId, DataVersion> versions) {
        this.versions = versions;
    }

    void charge(Map<SiteId, Work> work, long nanos) throws InterruptedException {
        long own = 0;
        Map<Fragment, Map<SiteId, DataVersion>> tables = new HashMap<>();
        for (Map.Entry<SiteId, Work> site : work.entrySet()) {
            for (Fragment fragment : site.getValue().fragments()) {
                if (fragment instanceof Fragment.Moments) {
                    tables.computeIfAbsent(fragment, _ -> new HashMap<>())
                            .put(site.getKey(), versions.get(site.getKey()));
                } else {
                    own += (mayComeWithSizes(fragment) ? 2 : 1) * cellsOf(fragment);
                }
            }
        }
        Map<Table, Long> shared = new HashMap<>();
        tables.forEach((table, asked) -> shared.put(
                new Table(table.lineage(), asked, nanos / TOGETHER.toNanos()), asked.size() * cellsOf(table)));
        memory.giveWayIfAsked();
        memory.share(shared);
        memory.hold(this, own);
    }

    /** Those of the terms that have cancelled. */
    private static boolean mayComeWithSizes(Fragment fragment) {
        return fragment instanceof Fragment.Sums
                || fragment instanceof Fragment.Cross
                || fragment instanceof Fragment.KeptGramProduct;
    }

    private static long cellsOf(Fragment fragment) {
        return (long) fragment.resultRows() * fragment.resultCols();
    }
}
