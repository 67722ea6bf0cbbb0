package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.Layer.Counts;

/**
 * The classes of rows that are to be counted in each group, besides all its rows.
 *
 * @param strict 0/1 recipes, whose ones and zeros need no rows or enough in each group
 */
record CountedClasses(List<RowExpr> strict, Optional<Outcome> outcome) {
    static final CountedClasses NONE = new CountedClasses(List.of(), Optional.empty());

    /**
     * A flag that the policy declares an outcome.
     *
     * @param cohort the rows for which its counts are kept
     * @param others the other declared outcomes of these borrowers
     * @param widths see {@link OutcomeRules#mostBins}
     */
    record Outcome(OutcomeColumn column, RowExpr cohort, List<OutcomeColumn> others, List<Integer> widths, int bins) {
        /** Positions among its {@link #flags}. The rows in which it differs from each other outcome come last. */
        static final int EVENTS = 0;

        static final int NON_EVENTS = 1;
        static final int EVENTS_OF_COHORT = 2;
        static final int NON_EVENTS_OF_COHORT = 3;

        private List<RowExpr> flags() {
            RowExpr events = column.has(column.event());
            RowExpr nonEvents = column.has(column.nonEvent());
            List<RowExpr> flags = new ArrayList<>(
                    List.of(events, nonEvents, events.zip(BinaryOp.AND, cohort), nonEvents.zip(BinaryOp.AND, cohort)));
            others.forEach(other -> flags.add(events.zip(BinaryOp.XOR, other.has(other.event()))));
            return flags;
        }
    }

    /** What a survey counts: the outcome's, and then the strict ones. */
    List<RowExpr> flags() {
        return Stream.concat(outcome.stream().flatMap(own -> own.flags().stream()), strict.stream())
                .toList();
    }

    /** The ones and the zeros of each strict flag. */
    List<Function<Counts, Distribution>> ofStrict() {
        int flags = flags().size();
        return IntStream.range(flags - strict.size(), flags)
                .boxed()
                .flatMap(flag -> Stream.<Function<Counts, Distribution>>of(
                        counts -> counts.ones(flag), counts -> counts.zeros(flag)))
                .toList();
    }

    /** The events, the non-events, and the rows in which the outcome differs from each other one. */
    List<Function<Counts, Distribution>> ofOutcome() {
        return IntStream.range(0, flags().size() - strict.size())
                .filter(flag -> flag != Outcome.EVENTS_OF_COHORT && flag != Outcome.NON_EVENTS_OF_COHORT)
                .<Function<Counts, Distribution>>mapToObj(flag -> counts -> counts.ones(flag))
                .toList();
    }

    Lineage lineage() {
        Lineage.Builder name = Lineage.of("classes").add(strict.size());
        flags().forEach(flag -> name.add(flag.lineage()));
        return name.add(outcome.map(own -> own.widths + " " + own.bins).orElse(""))
                .build();
    }
}
