package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Ports that no outgoing connection will take while the node that owns one is down. The end is not among them. */
record PortRange(int start, int end) {
    private static final Path OUTGOING = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final PortRange USUAL = new PortRange(10_000, 32_768);
    private static final int ALL_PORTS = 65_536;
    private static final int ENOUGH = 2_000;

    static PortRange ofThisMachine() {
        try {
            String[] ends = Files.readAllLines(OUTGOING).getFirst().strip().split("\\s+");
            return beside(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
        } catch (IOException | RuntimeException notLinux) {
            return USUAL;
        }
    }

    /** The wider side of the outgoing ports, if they leave any room. */
    static PortRange beside(int firstOutgoing, int lastOutgoing) {
        PortRange below = new PortRange(USUAL.start, firstOutgoing);
        PortRange above = new PortRange(lastOutgoing + 1, ALL_PORTS);
        PortRange wider = below.width() >= above.width() ? below : above;
        return wider.width() >= ENOUGH ? wider : USUAL;
    }

    private int width() {
        return end - start;
    }
}
