package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DatasetName;

/**
 * One site's part in one round trip. Its fragments share a pass, and each gets an {@link Answer} of its own.
 *
 * @param retained the attempt's kept values that are still of use; the site frees all others once the work is done,
 *     those that it has just been asked to keep included
 */
public record Work(List<Fragment> fragments, Set<Lineage> retained, List<RangeCheck> checks) {
    public Work(List<Fragment> fragments, Set<Lineage> retained) {
        this(fragments, retained, List.of());
    }

    /** Checks of other fragments than its own are dropped. */
    public Work {
        List<Fragment> own = fragments;
        checks = checks.stream().filter(check -> own.contains(check.fragment())).toList();
        fragments = List.copyOf(fragments);
        retained = Set.copyOf(retained);
    }

    /** The datasets over whose rows its fragments run. */
    public List<DatasetName> bases() {
        return fragments.stream()
                .map(fragment -> fragment.cohort().base())
                .distinct()
                .toList();
    }

    public boolean hasCheckOf(Fragment fragment) {
        return checks.stream().anyMatch(check -> check.fragment().equals(fragment));
    }

    /** Some of its fragments with their checks, as a step of their own. */
    public Work part(List<Fragment> some, Set<Lineage> retainedAfter) {
        return new Work(some, retainedAfter, checks);
    }
}
