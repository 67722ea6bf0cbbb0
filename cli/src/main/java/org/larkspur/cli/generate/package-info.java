/**
 * Synthetic loan data for a consortium of fourteen lenders and three partners. Every row is a pure function of the seed
 * and its position, so the sites' files and the pooled copy can be written in any order and still agree.
 */
package org.larkspur.cli.generate;
