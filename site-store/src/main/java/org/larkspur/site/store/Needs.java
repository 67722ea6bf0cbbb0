package org.larkspur.site.store;

import java.util.BitSet;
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
     * One view's rows by part and kind, in a new version.
     *
     * @param changed since an earlier one
     * @param changedAlone the same, for a part that is pooled with no other: see {@link Turnover#left(int, IntPredicate)}
     * @param arrived by part alone
     */
    record Counts(Turnover.Kind kind, long[][] totals, long[][] changed, long[][] changedAlone, long[] arrived) {
        /** @param runs for each part, the one that takes its rows */
        Counts pooled(int[] runs, BitSet alone) {
            long[][] all = new long[runs.length][totals[0].length];
            long[][] moved = new long[runs.length][totals[0].length];
            long[] come = new long[runs.length];
            for (int part = 0; part < runs.length; part++) {
                come[runs[part]] += arrived[part];
                for (int at = 0; at < totals[part].length; at++) {
                    all[runs[part]][at] += totals[part][at];
                    moved[runs[part]][at] += (alone.get(part) ? changedAlone : changed)[part][at];
                }
            }
            return new Counts(kind, all, moved, moved, come);
        }
    }

    /**
     * @param onlyRows no flag needs anything
     * @param needsBins a part from which rows only leave needs enough of them for several bins
     */
    record Scope(boolean onlyRows, boolean needsBins) {}

    Counts countsIn(int view, Turnover turnover, boolean countsDepartures) {
        long[] arrived = new long[groups.views().get(view).parts()];
        turnover.arrived().forEach(row -> arrived[row.parts()[view]]++);
        return new Counts(
                turnover.kind(),
                turnover.totals()[view],
                changedIn(view, turnover, countsDepartures ? turnover.left() : List.of()),
                changedIn(view, turnover, countsDepartures ? turnover.left(view, _ -> view > 0) : List.of()),
                arrived);
    }

    private long[][] changedIn(int view, Turnover turnover, List<RowSample.Row> left) {
        long[][][] changed = groups.newCounts();
        Stream.of(turnover.arrived(), turnover.matured(), left)
                .flatMap(List::stream)
                .forEach(row -> RowSample.count(row, changed));
        for (RowSample.Row row :
                turnover.kind() == Turnover.Kind.FLAGS ? turnover.matured() : List.<RowSample.Row>of()) {
            // With nothing else changed, a row hides as much in the state that it has left.
            row.kinds().stream()
                    .map(BookGroups::flagOf)
                    .forEach(flag ->
                            changed[view][row.parts()[view]][BookGroups.kindOf(flag, row.flagsBefore()[flag])]++);
        }
        return changed[view];
    }

    /**
     * The group that lacks the largest share of its need, for the owner.
     *
     * @param untouched the view's parts in which no row has ever changed
     * @param alone the flags that have changed by themselves. If only flags have changed now, no other group needs anything
     */
    Optional<String> unmetIn(int view, Counts counts, IntPredicate untouched, IntPredicate alone, Scope scope) {
        boolean ofFlags = counts.kind == Turnover.Kind.FLAGS;
        boolean partsStay = IntStream.range(0, groups.flags().size())
                .noneMatch(flag -> alone.test(flag)
                        && groups.flags().get(flag).field()
                                == groups.views().get(view).field());
        boolean isAppend = counts.kind == Turnover.Kind.APPEND;
        Optional<String> worst = Optional.empty();
        double leastShare = 1;
        for (int part = 0; part < counts.totals.length; part++) {
            long[] totals = counts.totals[part];
            for (int kind = 0; kind < (scope.onlyRows ? 1 : totals.length); kind++) {
                long has = counts.changedAlone[part][kind];
                boolean stays = (isAppend ? has : totals[kind]) == 0
                        || untouched.test(part)
                        || (ofFlags && partsStay && (kind == BookGroups.ANY || !alone.test(BookGroups.flagOf(kind))));
                long needs =
                        stays ? 0 : kind == BookGroups.ANY ? ofRows(counts, part, scope) : of(view, kind, totals, has);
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
    private long ofRows(Counts counts, int part, Scope scope) {
        boolean onlyLeave = counts.kind == Turnover.Kind.REWRITE && counts.arrived[part] < leastPart;
        return scope.needsBins && keepsAnswers && onlyLeave
                ? Math.max(leastPart, Math.min((long) bins * threshold, counts.totals[part][BookGroups.ANY] / 4))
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
