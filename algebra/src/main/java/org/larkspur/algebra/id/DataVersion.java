package org.larkspur.algebra.id;

/** One publication of all of a site's datasets, named after its content. */
public record DataVersion(String name) {
    private static final String NARROWED = "@";

    public DataVersion {
        Names.check("data version", name);
    }

    /**
     * The same publication as a job sees it that leaves out some of the lenders whose ranges it has.
     *
     * @param lenders names those that are left in, in a way that only the site reads
     */
    public DataVersion narrowedTo(String lenders) {
        return new DataVersion(name + NARROWED + lenders);
    }

    /** The publication itself, whichever lenders a job has left out. */
    public DataVersion whole() {
        return name.contains(NARROWED) ? new DataVersion(name.substring(0, name.indexOf(NARROWED))) : this;
    }

    /** What {@link #narrowedTo} was given, or nothing for the whole. */
    public String narrowing() {
        return name.contains(NARROWED) ? name.substring(name.indexOf(NARROWED) + 1) : "";
    }

    @Override
    public String toString() {
        return name;
    }
}
