package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.accuracy.Round;
import org.larkspur.planner.Question;

/** The round trips that are made on account of one round. The round's own requests go with the first of them. */
final class SiteTrips {
    private final ReplySource sites;
    private final Round round;
    private final Map<Round.Request, Combined> replies = new IdentityHashMap<>();
    private final ComputeTurn turn = new ComputeTurn();
    private Round waiting;

    /** @param answeredHere the requests that are not to be sent */
    SiteTrips(ReplySource sites, Round round, Predicate<Round.Request> answeredHere) {
        this.sites = sites;
        this.round = round;
        this.waiting = round.without(answeredHere);
    }

    /** Once taken, it is given up for the length of each round trip. */
    ComputeTurn turn() {
        return turn;
    }

    List<Combined> ask(List<Question> questions) throws InterruptedException {
        List<Round.Request> requests = new ArrayList<>(waiting == null ? List.of() : waiting.requests());
        int first = requests.size();
        if (waiting == null && questions.isEmpty()) {
            return List.of();
        }
        questions.forEach(question -> requests.add(new Round.Request(question, Asker.PROBE)));
        boolean computing = turn.giveUp();
        List<Combined> all = sites.answer(round.with(requests, waiting == null ? List.of() : waiting.answered()));
        if (computing) {
            turn.take();
        }
        IntStream.range(0, first).forEach(i -> replies.put(requests.get(i), all.get(i)));
        waiting = null;
        return all.subList(first, all.size());
    }

    /** The replies to those of the round's requests that were sent. */
    Map<Round.Request, Combined> replies() throws InterruptedException {
        ask(List.of());
        return replies;
    }
}
