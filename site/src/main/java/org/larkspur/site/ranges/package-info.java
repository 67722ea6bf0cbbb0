/**
 * Evaluates a recipe with a range beside every cell, to find rows that are within rounding of a jump, a pole or a clamp. A
 * width may rest on one row, so none leaves this package: all that does is whether to refuse.
 */
package org.larkspur.site.ranges;
