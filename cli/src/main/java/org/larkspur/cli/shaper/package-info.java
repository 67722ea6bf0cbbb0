/**
 * The local cluster's wide-area network: a TCP proxy, in a process of its own, that delays, limits, counts and cuts the
 * links between nodes.
 */
package org.larkspur.cli.shaper;
