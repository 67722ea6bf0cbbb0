package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Round;

/** The requests of one round that the sites are spared. */
final class RoundAtCentre {
    private final Map<Round.Request, Combined> ready = new IdentityHashMap<>();
    private final List<Linearization.Neighbour> neighbours = new ArrayList<>();

    /** @param stepped the own run's points that the sites are about to evaluate, and that may then prove stable */
    RoundAtCentre(Round round, Linearization linearization, List<AggregateModel.Point> stepped) {
        List<AggregateModel.Point> points = new ArrayList<>(stepped);
        // The own run's requests come first.
        for (Round.Request request : round.requests()) {
            if (request.asker() instanceof Asker.Own) {
                linearization.stableReplyTo(request.question()).ifPresent(known -> {
                    ready.put(request, known.reply());
                    points.add(known.point());
                });
            } else {
                points.stream()
                        .flatMap(point -> Linearization.Neighbour.of(request, point).stream())
                        .findFirst()
                        .ifPresentOrElse(
                                neighbours::add,
                                () -> linearization
                                        .earlierReplyTo(request.question())
                                        .ifPresent(reply -> ready.put(request, reply)));
            }
        }
    }

    /** The replies that were predicted, or that an earlier perturbed run was given. */
    Map<Round.Request, Combined> ready() {
        return ready;
    }

    /** The perturbed runs' requests that lie next to one of the own run's. */
    List<Linearization.Neighbour> neighbours() {
        return neighbours;
    }

    boolean answers(Round.Request request) {
        return ready.containsKey(request)
                || neighbours.stream().map(Linearization.Neighbour::request).anyMatch(request::equals);
    }
}
