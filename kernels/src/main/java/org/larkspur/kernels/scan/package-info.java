/**
 * The kernels of the shared scan: stacked products on a tile of rows, element-wise functions, and the running sums and
 * counts that the gate's evidence is made of. Each has a scalar counterpart among the tests.
 */
package org.larkspur.kernels.scan;
