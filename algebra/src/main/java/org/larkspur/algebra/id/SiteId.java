package org.larkspur.algebra.id;

/** A lender or a partner. */
public record SiteId(String name) implements Comparable<SiteId> {
    public SiteId {
        Names.check("site's name", name);
    }

    @Override
    public int compareTo(SiteId other) {
        return name.compareTo(other.name);
    }

    @Override
    public String toString() {
        return name;
    }
}
