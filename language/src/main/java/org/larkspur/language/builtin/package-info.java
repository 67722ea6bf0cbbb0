/**
 * The built-in functions and operators. To add one, add a {@code define} line to the family that it belongs to, or
 * write it in DML in {@code prelude.dml}; then list it in {@code docs/language.md}.
 */
package org.larkspur.language.builtin;
