package org.larkspur.cli.shaper;

/** A node's place on the network. */
final class Access {
    private final AccessLine out;
    private final AccessLine in;
    private boolean cut;

    Access(double mbit) {
        this.out = new AccessLine(mbit);
        this.in = new AccessLine(mbit);
    }

    AccessLine out() {
        return out;
    }

    AccessLine in() {
        return in;
    }

    boolean isCut() {
        return cut;
    }

    void setCut(boolean cut) {
        this.cut = cut;
    }

    Traffic traffic() {
        return new Traffic(out.bytes(), in.bytes());
    }
}
