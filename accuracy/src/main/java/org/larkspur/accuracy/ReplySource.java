package org.larkspur.accuracy;

import java.util.List;

/** Whatever answers a run's questions: the sites, or a log of their replies. */
@FunctionalInterface
public interface ReplySource {
    /** Returns one reply for each of the round's requests, in order. */
    List<Combined> answer(Round round) throws InterruptedException;
}
