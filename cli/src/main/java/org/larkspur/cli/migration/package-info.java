/** Brings a local cluster's folder to today's format, once. The nodes migrate their own data. */
package org.larkspur.cli.migration;
