/** Runs a logistic descent under a proof in place of a perturbed run, and ahead of its turns where that is cheaper. */
package org.larkspur.accuracy.loops;
