/**
 * Tables of moments: built in the shared scan, once however many jobs ask, and kept. A first pass sums the table, and a
 * second, which mostly ends after a few blocks, gives the gate its evidence. Products with a table that may not leave
 * are answered from it without a pass.
 */
package org.larkspur.site.moments;
