package org.larkspur.coordinator.jobs;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;

/**
 * Finds the sites that answer, but so slowly that their jobs fill a pool which other jobs wait for: the leader's places, one analyst's,
 * or the memory. A site is slow for a waiting job if the jobs that wait for that site hold over twice as much as those that compute or
 * wait for the job's own sites. Only a third of them give way at a time, so the two sides cannot push each other out by turns.
 */
final class SlowSites {
    private static final int TIMES_AS_MUCH = 2;

    /** A job that holds some of a pool, and the sites that owe it a reply. */
    record Holder(JobId job, Set<SiteId> awaited, long amount) {}

    private final Set<SiteId> slow = new HashSet<>();
    private final Set<JobId> givingWay = new HashSet<>();

    /**
     * @param holders the newest first
     * @param needs the sites of each job that waits for this pool
     */
    void examine(List<Holder> holders, Collection<Set<SiteId>> needs) {
        Map<Set<SiteId>, Long> amounts = new HashMap<>();
        holders.forEach(holder -> amounts.merge(holder.awaited, holder.amount, Long::sum));
        Set<SiteId> found = new HashSet<>();
        Set.copyOf(needs).forEach(need -> found.addAll(slowFor(need, amounts)));
        slow.addAll(found);
        List<Holder> heldUp = holders.stream()
                .filter(holder -> !Collections.disjoint(holder.awaited, found))
                .toList();
        // The oldest stays, since a job that lost its round trip each time would never end.
        long left = heldUp.stream().mapToLong(Holder::amount).sum() / (TIMES_AS_MUCH + 1);
        for (int i = 0; i < heldUp.size() - 1 && (i == 0 || heldUp.get(i).amount <= left); i++) {
            givingWay.add(heldUp.get(i).job);
            left -= heldUp.get(i).amount;
        }
    }

    boolean isEmpty() {
        return slow.isEmpty();
    }

    boolean areAmong(Set<SiteId> need) {
        return !Collections.disjoint(need, slow);
    }

    /** The holders that may be suspended for a job that needs no slow site. */
    Set<JobId> givingWay() {
        return givingWay;
    }

    private static List<SiteId> slowFor(Set<SiteId> need, Map<Set<SiteId>, Long> amounts) {
        long own = 0;
        Map<SiteId, Long> elsewhere = new HashMap<>();
        for (Map.Entry<Set<SiteId>, Long> some : amounts.entrySet()) {
            if (some.getKey().isEmpty() || !Collections.disjoint(some.getKey(), need)) {
                own += some.getValue();
            } else {
                some.getKey().forEach(site -> elsewhere.merge(site, some.getValue(), Long::sum));
            }
        }
        long most = TIMES_AS_MUCH * own;
        return elsewhere.keySet().stream()
                .filter(site -> elsewhere.get(site) > most)
                .toList();
    }
}
