/**
 * The local cluster's wide-area network: a TCP proxy, in a process of its own, that delays, limits, counts and cuts the
 * links between nodes. One thread owns every socket and every timer, so nothing here takes a lock.
 */
package org.larkspur.cli.shaper;
