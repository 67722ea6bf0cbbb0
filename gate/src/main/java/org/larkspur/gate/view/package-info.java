/**
 * Recognises the expressions that only select, shift and scale a dataset's columns. The rules look through such steps,
 * and the scan folds them into its products.
 */
package org.larkspur.gate.view;
