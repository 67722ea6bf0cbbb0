package org.larkspur.site.migration;

/** Whose rules turn a file into cells. A store does not say which made a table, so both are tried. */
enum OldRules {
    FORMAT_3,
    /** These also read every file of format 1, which held only numbers. */
    FORMAT_2
}
