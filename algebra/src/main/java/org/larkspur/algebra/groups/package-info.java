/** The groups of rows that a site has certified for a column, as it lists them, and how several sites' lists combine. */
package org.larkspur.algebra.groups;
