/** Runs a logistic descent ahead of its turns, under a proof in place of a perturbed run. */
package org.larkspur.accuracy.loops;
