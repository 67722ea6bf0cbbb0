package org.larkspur.algebra;

import java.util.Set;
import org.larkspur.algebra.id.SiteId;

/**
 * The sites whose rows a job has. "All but these" is never turned into a list of the others, since whoever made that
 * list might not know them all.
 *
 * @param named the job has only these sites, unless none is named
 * @param without the sites that it leaves out
 */
public record SiteChoice(Set<SiteId> named, Set<SiteId> without) {
    public static final SiteChoice ALL = only(Set.of());

    public static SiteChoice only(Set<SiteId> named) {
        return new SiteChoice(named, Set.of());
    }

    public boolean includes(SiteId site) {
        return (named.isEmpty() || named.contains(site)) && !without.contains(site);
    }
}
