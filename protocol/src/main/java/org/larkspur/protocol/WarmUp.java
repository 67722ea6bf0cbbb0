package org.larkspur.protocol;

/** Whether a node runs made-up jobs when it starts, so that its first real ones meet compiled code. */
public final class WarmUp {
    private WarmUp() {}

    /**
     * {@code LARKSPUR_WARM_UP=off} saves a site some 25 processor seconds, and a coordinator 50. Nodes warm up by default, since
     * a first burst is otherwise slower. Turn it off for clusters that live for a few jobs. See {@code journal/1483}.
     */
    public static boolean isWanted() {
        return !"off".equals(System.getenv("LARKSPUR_WARM_UP"));
    }
}
