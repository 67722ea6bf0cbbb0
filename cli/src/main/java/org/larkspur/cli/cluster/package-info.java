/**
 * A whole consortium on one machine: every node a detached process, with its links run through the shaper. No process
 * supervises them. Each command takes the folder's lock, reads what is there, acts, and brings {@code cluster.json} up
 * to date.
 */
package org.larkspur.cli.cluster;
