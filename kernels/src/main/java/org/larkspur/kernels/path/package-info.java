/** The arithmetic of a logistic descent's whole path: every row's residual at every point, and their sums with the rows. */
package org.larkspur.kernels.path;
