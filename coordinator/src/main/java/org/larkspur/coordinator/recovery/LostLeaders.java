package org.larkspur.coordinator.recovery;

import org.larkspur.protocol.Wire.RecoveryPiece;

/**
 * Which of an attempt's lost leaders are held against it. Nobody can record why a leader died, so the count is raised
 * beforehand. The first two leaders since the last stored reply count whatever happens. From then on the attempt is
 * watched: a leader counts only while the attempt computes what no leader has survived, and not while it waits for the
 * sites or replays. A second count, with a higher limit, is of all leaders since then. It is guarded by the lock of its {@link RecoveryLog}.
 */
final class LostLeaders {
    private static final int COUNTED_UNWATCHED = 2;

    private int earlier;
    private int fruitlessLeaders;
    private boolean watched;
    private boolean computing;
    private boolean writtenAsComputing;

    /** For a new attempt. */
    LostLeaders() {}

    LostLeaders(RecoveryPiece.State last) {
        watched = last.getIdleResumptions() >= COUNTED_UNWATCHED;
        earlier = last.getIdleResumptions() + (watched ? 0 : 1);
        fruitlessLeaders = last.getFruitlessLeaders() + 1;
    }

    /** With this leader, if it would count. */
    int count() {
        return earlier + (watched && computing ? 1 : 0);
    }

    int fruitlessLeaders() {
        return fruitlessLeaders;
    }

    /** @return whether a piece must be stored before the attempt goes on */
    boolean computes() {
        computing = true;
        return watched && !writtenAsComputing;
    }

    void waits() {
        computing = false;
    }

    /** A job that this leader has stopped has not brought it down. */
    void suspended() {
        waits();
        replyStored();
    }

    void replyStored() {
        fruitlessLeaders = 0;
        earlier = 0;
        watched = false;
    }

    void writeTo(RecoveryPiece.State.Builder state) {
        state.setIdleResumptions(count()).setFruitlessLeaders(fruitlessLeaders);
        writtenAsComputing = computing;
    }
}
