package org.larkspur.cli.shaper;

/** The bytes that a node has put on its wide-area links, and taken off them. */
public record LinkTraffic(long sent, long received) {}
