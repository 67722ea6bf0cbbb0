/** The three processes of a site that scans on Spark: its gateway, which is the driver, the master, and a worker. */
package org.larkspur.spark;
