/** The numerics of a surrogate: a prior from the rows' moments, and an interpolant through true evaluations. */
package org.larkspur.prediction.surrogate;
