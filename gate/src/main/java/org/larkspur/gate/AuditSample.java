package org.larkspur.gate;

/**
 * Rows of a kept table's cohort that stand in for all of them when a product with the table is judged. The outliers come
 * first. The rest is a sample, ordered so that any prefix has about as many non-zero cells of a sparse column as of a
 * dense one.
 *
 * @param rows positions in the site's table
 * @param radius no row but the outliers lies further from {@code centre}, with each column measured in its {@code unit}
 */
public record AuditSample(long[] rows, double[] weights, int outliers, double[] centre, double[] unit, double radius) {
    public int bytes() {
        return 2 * Double.BYTES * (rows.length + centre.length);
    }
}
