package org.larkspur.site.store;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.gate.OutcomeRules;
import org.larkspur.gate.Rules;

/**
 * How many rows of each group must have changed before a view moves to a new version. Each job is held to the same numbers, so with fewer
 * the view would lose answers that it gives now.
 *
 * @param leastPart the fewest changed rows of a part
 * @param keepsAnswers if not, the view has no other version to answer from, and only what protects a declared outcome is needed
 */
record Needs(BookGroups groups, int threshold, int leastPart, int bins, boolean keepsAnswers) {
    /**
     * The group that lacks the largest share of its need, for the owner.
     *
     * @param untouched the view's parts in which no row has ever changed
     * @param alone the flags that have changed by themselves. If only flags have changed now, no other group needs anything
     */
    Optional<String> unmetIn(
            int view, Turnover turnover, boolean countsDepartures, IntPredicate untouched, IntPredicate alone) {
        long[][][] changed = groups.newCounts();
        Stream.of(turnover.arrived(), turnover.matured(), countsDepartures ? turnover.left() : List.<RowSample.Row>of())
                .flatMap(List::stream)
                .forEach(row -> RowSample.count(row, changed));
        boolean ofFlags = turnover.kind() == Turnover.Kind.FLAGS;
        boolean partsStay = IntStream.range(0, groups.flags().size())
                .noneMatch(flag -> alone.test(flag)
                        && groups.flags().get(flag).field()
                                == groups.views().get(view).field());
        for (RowSample.Row row : ofFlags ? turnover.matured() : List.<RowSample.Row>of()) {
            // With nothing else changed, a row hides as much in the state that it has left.
            row.kinds().stream()
                    .map(BookGroups::flagOf)
                    .forEach(flag ->
                            changed[view][row.parts()[view]][BookGroups.kindOf(flag, row.flagsBefore()[flag])]++);
        }
        boolean isAppend = turnover.kind() == Turnover.Kind.APPEND;
        Optional<String> worst = Optional.empty();
        double leastShare = 1;
        for (int part = 0; part < changed[view].length; part++) {
            long[] totals = turnover.totals()[view][part];
            for (int kind = 0; kind < totals.length; kind++) {
                long has = changed[view][part][kind];
                boolean stays = (isAppend ? has : totals[kind]) == 0
                        || untouched.test(part)
                        || (ofFlags && partsStay && (kind == BookGroups.ANY || !alone.test(BookGroups.flagOf(kind))));
                long needs = stays
                        ? 0
                        : kind == BookGroups.ANY ? ofRows(view, totals[kind], turnover) : of(view, kind, totals, has);
                if ((double) has < leastShare * (double) needs) {
                    leastShare = (double) has / (double) needs;
                    worst = Optional.of(String.format(
                            Locale.ROOT,
                            "%,d of %,d %s rows%s",
                            has,
                            needs,
                            isAppend ? "new" : kind == BookGroups.ANY ? "new or departed" : "new, departed or matured",
                            groups.describe(view, part, kind)));
                }
            }
        }
        return worst;
    }

    /** Loans leave every day. If a few of them alone moved the book on, they would leave each column one bin. */
    private long ofRows(int view, long rows, Turnover turnover) {
        boolean onlyLeave =
                turnover.kind() == Turnover.Kind.REWRITE && turnover.arrived().size() < leastPart;
        return view == 0 && keepsAnswers && onlyLeave
                ? Math.max(leastPart, Math.min((long) bins * threshold, rows / 4))
                : leastPart;
    }

    private long of(int view, int kind, long[] totals, long changed) {
        boolean wasAnswered = totals[kind] - changed >= threshold;
        BookGroups.Flag flag = groups.flags().get(BookGroups.flagOf(kind));
        if (!flag.isOutcome()) {
            // A declared segment waits in its own view.
            boolean isSegment = groups.views().stream().anyMatch(own -> own.field() == flag.field());
            return keepsAnswers && wasAnswered && !isSegment && holdsBack(view, totals[kind], totals) ? threshold : 0;
        } else if ((kind - 1) % BookGroups.STATES == BookGroups.UNKNOWN) {
            return wasAnswered ? threshold : 0;
        }
        OutcomeRules rules = new OutcomeRules(new Rules(threshold), bins);
        return keepsAnswers ? rules.neededForBinsOf(totals[kind] - changed, widthsBeside(kind)) : threshold;
    }

    /** Beside a declared outcome, a rarer flag would keep the outcome's figures stale for its own sake, perhaps for years. */
    private boolean holdsBack(int view, long rows, long[] totals) {
        return groups.outcomes().isEmpty()
                || (view == 0
                        && groups.outcomes().stream()
                                .anyMatch(flag -> rows
                                        >= Math.min(
                                                totals[BookGroups.kindOf(flag, BookGroups.ONE)],
                                                totals[BookGroups.kindOf(flag, BookGroups.OTHER)])));
    }

    private int[] widthsBeside(int kind) {
        int outcome = groups.flags().get(BookGroups.flagOf(kind)).field();
        BookTable book = groups.book();
        return IntStream.range(0, book.fields().size())
                .filter(field -> field != outcome)
                .map(field -> OutcomeRules.widthOf(groups.columnOf(field), book.statistics(field), book.rows()))
                .toArray();
    }
}
