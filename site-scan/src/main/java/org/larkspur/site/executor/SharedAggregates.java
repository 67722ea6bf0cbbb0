package org.larkspur.site.executor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.SummarizedSums;

/**
 * Gives all the jobs that ask for the same counts, means or spreads the same bits. Two passes add in different orders,
 * so jobs that impute with a mean would otherwise each have a dataset of their own, and could share nothing from there on
 * ({@code journal/0241}). Only what the gate has cleared is shared, and each job's release is logged as any other.
 */
final class SharedAggregates {
    private static final int MOST_CELLS = 1 << 19;
    private static final int MOST_CELLS_OF_ONE = 1 << 13;
    private static final int CELLS_OF_AN_ENTRY = 64;
    /** Only ever seen by jobs that waited, which then take a pass of their own. */
    private static final Verdict FAILED = new Verdict.Refused(Refusal.MALFORMED);

    private final SummarizedSums plain;

    /** A verdict is here from the moment that its pass is asked for. */
    private final Cache<Key, CompletableFuture<Verdict>> known = Caffeine.newBuilder()
            .maximumWeight(MOST_CELLS)
            .<Key, CompletableFuture<Verdict>>weigher((key, _) -> key.cells() + CELLS_OF_AN_ENTRY)
            .executor(Runnable::run)
            .build();

    private record Key(DataVersion version, Lineage fragment, Rules rules, int cells) {}

    SharedAggregates(SummarizedSums plain) {
        this.plain = plain;
    }

    /** As {@link SummarizedSums#evaluate}. */
    CompletableFuture<List<Verdict>> evaluate(Request request, Cohort cohort, List<Fragment> fragments) {
        List<Slot> slots = fragments.stream()
                .map(fragment -> new Slot(fragment, keyOf(request, fragment)))
                .toList();
        CompletableFuture<Void> own = inOnePass(request, cohort, slots, this::claim);
        CompletableFuture<?>[] everyVerdict =
                slots.stream().map(slot -> slot.verdict).toArray(CompletableFuture[]::new);
        // Another job's pass may have been cancelled, or refused for something else that it asked.
        return own.thenCompose(_ -> CompletableFuture.allOf(everyVerdict))
                .thenCompose(_ -> inOnePass(request, cohort, slots, Slot::takeOverUnlessCleared))
                .thenApply(_ -> slots.stream().map(slot -> slot.verdict.join()).toList());
    }

    /** Publishes the slot's verdict, unless an earlier one is there to wait for. */
    private boolean claim(Slot slot) {
        slot.key.map(key -> known.asMap().putIfAbsent(key, slot.verdict)).ifPresent(earlier -> {
            slot.verdict = earlier;
            slot.own = false;
        });
        return slot.own;
    }

    /** Whatever fails, each slot that was taken gets a verdict, since other jobs may be waiting for it. */
    private CompletableFuture<Void> inOnePass(Request request, Cohort cohort, List<Slot> slots, Predicate<Slot> takes) {
        List<Slot> taken = new ArrayList<>(slots.size());
        return CompletableFuture.completedFuture(null)
                .thenCompose(_ -> {
                    slots.stream().filter(takes).forEach(taken::add);
                    return taken.isEmpty()
                            ? CompletableFuture.completedFuture(List.<Verdict>of())
                            : plain.evaluate(
                                    request,
                                    cohort,
                                    taken.stream().map(slot -> slot.fragment).toList());
                })
                .handle((verdicts, failure) -> {
                    for (int i = 0; i < taken.size(); i++) {
                        settle(taken.get(i), failure == null ? verdicts.get(i) : FAILED);
                    }
                    if (failure != null) {
                        throw failure instanceof CompletionException wrapped
                                ? wrapped
                                : new CompletionException(failure);
                    }
                    return null;
                });
    }

    private void settle(Slot slot, Verdict verdict) {
        if (!(verdict instanceof Cleared)) {
            slot.key.ifPresent(key -> known.asMap().remove(key, slot.verdict));
        }
        slot.verdict.complete(verdict);
    }

    /** Empty if the fragment depends on a model, which no other job has, or on its attempt's kept values. */
    private static Optional<Key> keyOf(Request request, Fragment fragment) {
        long cells = (long) fragment.resultRows() * fragment.resultCols();
        boolean common = cells <= MOST_CELLS_OF_ONE
                && !(fragment instanceof Fragment.LogisticPath)
                && RowExpr.inputsFirst(fragment.roots()).stream()
                        .map(RowExpr::op)
                        .noneMatch(op ->
                                op instanceof RowOp.Product || op instanceof RowOp.Keep || op instanceof RowOp.Recall);
        return common
                ? Optional.of(new Key(request.snapshot().version(), fragment.lineage(), request.rules(), (int) cells))
                : Optional.empty();
    }

    /** One fragment of a step, and the verdict that it waits for. */
    private static final class Slot {
        final Fragment fragment;
        final Optional<Key> key;
        CompletableFuture<Verdict> verdict = new CompletableFuture<>();

        /** Whether the verdict is to come from a pass of this step. */
        boolean own = true;

        Slot(Fragment fragment, Optional<Key> key) {
            this.fragment = fragment;
            this.key = key;
        }

        boolean takeOverUnlessCleared() {
            if (own || verdict.join() instanceof Cleared) {
                return false;
            }
            verdict = new CompletableFuture<>();
            return true;
        }
    }
}
