package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.accuracy.ranges.MeasuredRanges.Finding;
import org.larkspur.accuracy.ranges.WantedCheck;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/** Puts checks of one run's aggregates to the sites, in as many round trips as they need. */
record SiteChecks(PlannedRun run, ReplySource source) {
    private static final long MOST_CELLS_IN_A_STEP = 1 << 20;

    /** In doubles, with the recipes' matrices: 28 of the 32 MiB that a site reads in a round trip. */
    private static final long MOST_WEIGHT_OF_A_STEP = 7 << 19;

    /** So that a round trip also stays within the operators that a site reads. */
    private static final long WEIGHT_OF_AN_OPERATOR = 16;

    /** The reply to each check, by its lineage. One that spans groups of sites has none, nor has one that no round trip holds. */
    Map<Lineage, Reply> ask(List<WantedCheck> wanted) throws InterruptedException {
        Map<Lineage, Reply> replies = new HashMap<>();
        List<WantedCheck> trip = new ArrayList<>();
        long cells = 0;
        long weight = 0;
        for (WantedCheck one : wanted) {
            long ownWeight = weightOf(one);
            if (ownWeight > MOST_WEIGHT_OF_A_STEP) {
                continue;
            }
            if (trip.size() == RangeCheck.MOST_IN_A_STEP
                    || cells >= MOST_CELLS_IN_A_STEP
                    || weight + ownWeight > MOST_WEIGHT_OF_A_STEP) {
                replies.putAll(askInOneTrip(trip));
                trip.clear();
                cells = 0;
                weight = 0;
            }
            trip.add(one);
            cells += one.cells();
            weight += ownWeight;
        }
        replies.putAll(askInOneTrip(trip));
        return replies;
    }

    private static long weightOf(WantedCheck one) {
        return one.cells()
                + WEIGHT_OF_AN_OPERATOR * one.check().steps().size()
                + RowExpr.inputsFirst(one.check().fragment().roots()).stream()
                        .flatMap(node -> CanonicalText.broadcastOf(node.op()).stream())
                        .mapToLong(matrix -> matrix.values().length)
                        .sum();
    }

    private Map<Lineage, Reply> askInOneTrip(List<WantedCheck> wanted) throws InterruptedException {
        Map<Lineage, Question> questions = new LinkedHashMap<>();
        Map<Lineage, List<Lineage>> asked = new HashMap<>();
        for (WantedCheck one : wanted) {
            run.asWritten(one.line(), one.check().fragment()).ifPresent(plain -> {
                List<RangeCheck> checks = new ArrayList<>(
                        questions.getOrDefault(plain.lineage(), plain).checks());
                checks.add(one.check().forEachOf(plain.sites().size(), plain.fragment()));
                questions.put(plain.lineage(), new Question(plain.fragment(), plain.sites(), plain.origin(), checks));
                asked.computeIfAbsent(plain.lineage(), _ -> new ArrayList<>())
                        .add(one.check().lineage());
            });
        }
        List<Round.Request> requests = questions.values().stream()
                .map(question -> new Round.Request(question, Asker.PROBE))
                .toList();
        List<Combined> answers = requests.isEmpty() ? List.of() : source.answer(new Round(requests, List::of));
        Map<Lineage, Reply> replies = new HashMap<>();
        for (int i = 0; i < answers.size(); i++) {
            Reply reply = answers.get(i).reply();
            asked.get(requests.get(i).question().fragment().lineage()).forEach(check -> replies.put(check, reply));
        }
        return replies;
    }

    /** @param reply null if the check was not asked */
    static Finding findingOf(Reply reply) {
        if (reply instanceof Reply.Refused(LarkspurException reason)
                && reason.code() == Refusal.ROUNDING_DECIDES.code()) {
            return Finding.REFUTED;
        }
        return reply instanceof Reply.Value ? Finding.CONFIRMED : Finding.UNKNOWN;
    }
}
