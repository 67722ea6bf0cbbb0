/** Which site holds which rows and columns. */
package org.larkspur.algebra.catalog;
