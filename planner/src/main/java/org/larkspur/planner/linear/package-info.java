/**
 * Aggregates that are linear in the data on each side, such as {@code t(X) %*% (w * (y - X %*% b))}. They follow from a
 * few tables of moments, whatever the broadcast values are, so a loop of them needs no further pass.
 */
package org.larkspur.planner.linear;
