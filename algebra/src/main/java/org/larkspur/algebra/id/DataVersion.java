package org.larkspur.algebra.id;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One publication of all of a site's datasets. Its name is a hash of its content and, once the site has erased rows, the number of
 * erasures, as in {@code 5875c33ddf2428ee467e59a0e2}.
 */
public record DataVersion(String name) {
    private static final String NARROWED = "@";
    private static final int HASH_DIGITS = 24;
    private static final Pattern COUNTED = Pattern.compile("[0-9a-f]{24}e([0-9]{1,18})(@.*)?");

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

    /** How many erasures the site had made by this version. No answer may rest on it once the site has made more. */
    public long erasures() {
        if (name.length() <= HASH_DIGITS) {
            return 0;
        }
        Matcher counted = COUNTED.matcher(name);
        return counted.matches() ? Long.parseLong(counted.group(1)) : 0;
    }

    /** The same content at a site that has made so many. */
    public DataVersion afterErasures(long count) {
        return new DataVersion(
                (erasures() == 0 ? name : name.substring(0, HASH_DIGITS)) + (count == 0 ? "" : "e" + count));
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
