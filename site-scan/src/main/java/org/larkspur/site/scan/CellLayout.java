package org.larkspur.site.scan;

import java.util.Arrays;

/**
 * Where the cells of {@code t(wide) %*% narrow} go in an aggregate.
 *
 * @param wideAt the place along the aggregate's wide side of each of the summation's wide columns
 * @param released false for the sums of unshifted columns, which the gate judges although they do not leave
 */
record CellLayout(int[] wideAt, int wideStep, int narrowStep, boolean released) {
    int cell(int wide, int narrow) {
        return wideAt[wide] * wideStep + narrow * narrowStep;
    }

    CellLayout implied() {
        return new CellLayout(wideAt, wideStep, narrowStep, false);
    }

    CellLayout select(int[] wide) {
        return new CellLayout(
                Arrays.stream(wide).map(column -> wideAt[column]).toArray(), wideStep, narrowStep, released);
    }
}
