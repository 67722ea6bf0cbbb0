package org.larkspur.planner.cost;

import java.util.Locale;

/** Sizes as a person reads them. */
public final class Amounts {
    private static final String[] UNITS = {"B", "kB", "MB", "GB", "TB"};

    private Amounts() {}

    public static String bytes(long count) {
        int unit = Math.min(UNITS.length - 1, (Long.toString(count).length() - 1) / 3);
        return unit == 0
                ? count + " B"
                : String.format(Locale.ROOT, "%.1f %s", count / Math.pow(1000, unit), UNITS[unit]);
    }
}
