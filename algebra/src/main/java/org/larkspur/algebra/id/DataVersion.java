package org.larkspur.algebra.id;

/** One publication of all of a site's datasets, named after its content. */
public record DataVersion(String name) {
    public DataVersion {
        Names.check("data version", name);
    }

    @Override
    public String toString() {
        return name;
    }
}
