/** Bounds how far a logistic descent, and all that a script makes of it, can be from the same script in exact arithmetic. */
package org.larkspur.accuracy.proof;
