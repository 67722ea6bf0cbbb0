/** The entry point, and the two commands that drive all the others: the demo and the benchmark. */
package org.larkspur.cli.main;
