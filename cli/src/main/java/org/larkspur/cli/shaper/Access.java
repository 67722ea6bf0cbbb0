package org.larkspur.cli.shaper;

/** A node's place on the network. */
final class Access {
    private final Line out;
    private final Line in;
    private boolean cut;

    Access(double mbit) {
        this.out = new Line(mbit);
        this.in = new Line(mbit);
    }

    Line out() {
        return out;
    }

    Line in() {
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
