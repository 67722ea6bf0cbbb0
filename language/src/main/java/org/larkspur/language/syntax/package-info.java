/** DML text to a syntax tree. Operators and indexing come out as calls, so later stages know one kind of operation. */
package org.larkspur.language.syntax;
