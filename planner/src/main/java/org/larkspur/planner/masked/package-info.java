/** Tables of moments that need two sites' values in one row: which can be built from masked rows, and at what price. */
package org.larkspur.planner.masked;
