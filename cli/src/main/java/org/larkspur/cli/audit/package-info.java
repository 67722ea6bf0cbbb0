/** The audit of a boundary log, for the terminal and for a compliance officer. */
package org.larkspur.cli.audit;
