/**
 * The operations on values. Each decides from its operands where it runs: at the centre, as a step of a recipe for the
 * sites, or as an aggregate. None rewrites what the script wrote.
 */
package org.larkspur.language.operator;
