package org.larkspur.site.store;

/** What to do with an append of rows without keys, if the dataset once grew by those very rows. */
public enum RepeatedRows {
    REFUSE,
    ALLOW;

    public static final String FLAG = "--allow-repeated-rows";
}
