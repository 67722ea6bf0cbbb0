package org.larkspur.coordinator.ledger;

/** The running hash of all jobs, as it was after one entry. */
record StateDigest(long index, long hash) {
    /** Of a coordinator that can vote, but has no hash to compare just now. */
    static final StateDigest NONE = new StateDigest(-1, 0);

    /** Digests of different entries say nothing about each other. */
    boolean contradicts(StateDigest other) {
        return index == other.index && hash != other.hash;
    }
}
