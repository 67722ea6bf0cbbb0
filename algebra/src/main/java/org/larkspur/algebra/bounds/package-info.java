/** What can be told of a recipe's values without reading a row. */
package org.larkspur.algebra.bounds;
