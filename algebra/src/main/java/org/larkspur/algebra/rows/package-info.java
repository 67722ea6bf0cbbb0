/**
 * Values that have one row for each borrower, and so never leave the sites. Every operator here works on one row at a
 * time and cannot tell which row that is: there is no way to write down a key or a position.
 */
package org.larkspur.algebra.rows;
