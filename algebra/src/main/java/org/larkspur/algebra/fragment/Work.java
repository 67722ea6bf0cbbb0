package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Lineage;

/**
 * One site's part in one round trip. Its fragments share a pass, and each gets an {@link Answer} of its own.
 *
 * @param retained the attempt's kept values that are still of use; the site frees all others once the work is done,
 *     those that it has just been asked to keep included
 */
public record Work(List<Fragment> fragments, Set<Lineage> retained) {
    public Work {
        fragments = List.copyOf(fragments);
        retained = Set.copyOf(retained);
    }

    /** Some of its fragments, as a step of their own. */
    public Work part(List<Fragment> some, Set<Lineage> retainedAfter) {
        return new Work(some, retainedAfter);
    }
}
