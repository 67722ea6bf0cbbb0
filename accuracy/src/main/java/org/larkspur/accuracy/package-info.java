/**
 * Measures how far rounding could have moved a script's result, by running the script again with its arithmetic
 * perturbed. It sees only combined replies, through a {@link org.larkspur.accuracy.ReplySource}. See {@code
 * docs/accuracy.md}.
 */
package org.larkspur.accuracy;
