/** Fits a logit over two sites' columns from their gradients, once for all of a script's runs, and estimates its error. */
package org.larkspur.accuracy.fit;
