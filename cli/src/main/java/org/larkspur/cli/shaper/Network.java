package org.larkspur.cli.shaper;

import java.util.List;

/**
 * The links that a shaper stands in for. All ports are on the loopback interface.
 *
 * @param mbit what each node may send, and receive, over all its wide-area links together
 * @param secret asked of whoever uses the control port
 */
public record Network(double rttMs, double mbit, int controlPort, String secret, List<Route> routes) {
    /**
     * Node {@code from} dials {@code port} to reach node {@code to}, which listens on {@code targetPort}.
     *
     * @param wide false for a link that can be cut, but is neither slowed nor counted
     */
    public record Route(String from, String to, int port, int targetPort, boolean wide) {}
}
