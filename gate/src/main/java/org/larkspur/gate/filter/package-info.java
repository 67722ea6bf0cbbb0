/** Rule 5 for filters: which vectors of a recipe may select rows, which of those are exempt, and how the rest are counted. */
package org.larkspur.gate.filter;
