/**
 * Guesses the whole path of a logistic descent from a few of its gradients. Nothing here is trusted: a poor guess costs
 * time, and only the sites' own replies and a proof decide what a script gets. Start at {@link PathGuesser}.
 */
package org.larkspur.kernels.guess;
