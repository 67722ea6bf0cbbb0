/** Comparisons that only join the pieces of a continuous function. The gate and the accuracy check both pass over them. */
package org.larkspur.algebra.seam;
