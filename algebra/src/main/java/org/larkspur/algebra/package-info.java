/** Operators, shapes, federation maps, fragments, lineage and error codes. */
package org.larkspur.algebra;
