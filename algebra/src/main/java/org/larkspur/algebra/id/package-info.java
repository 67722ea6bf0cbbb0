/** Identifiers, as records so that one cannot be passed for another. */
package org.larkspur.algebra.id;
