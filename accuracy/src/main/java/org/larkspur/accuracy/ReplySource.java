package org.larkspur.accuracy;

import java.util.List;

/** Whatever answers a run's questions: the sites, a log of their replies, or a model of them. */
@FunctionalInterface
public interface ReplySource {
    /** Returns one reply for each of the round's requests, in order. */
    List<Combined> answer(Round round) throws InterruptedException;

    /** Whether some replies have carried errors of their own, in a loop that is known not to amplify them. */
    default boolean isApproximate() {
        return false;
    }
}
