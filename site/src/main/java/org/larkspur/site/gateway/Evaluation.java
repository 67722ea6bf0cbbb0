package org.larkspur.site.gateway;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.policy.Approvals;

/** One step's pass, and then its verdicts, for whoever asks the same again. Each answer is screened and logged as the first was. */
final class Evaluation {
    static final long MOST_CELLS_ON_THE_HEAP = 8192;

    /** What determines a step's verdicts, given its attempt's version. */
    record Question(
            int threshold, Approvals approvals, List<Lineage> fragments, List<Lineage> checks, boolean isOfExchange) {}

    private final Question question;
    private final long step;
    private final Set<Lineage> keeps;
    private final boolean usesValues;
    private final long cells;
    private final Quota heap;

    /** Null once they are in pages, or gone. */
    private CompletableFuture<List<Verdict>> verdicts;

    private PagedVerdicts paged;
    private long heapBytes;
    private boolean wasAnswered;

    private Evaluation(Question question, long step, DecodedWork work, Quota heap) {
        this.question = question;
        this.step = step;
        this.keeps = work.keeps();
        this.usesValues = work.usesValues();
        this.cells = work.resultCells();
        this.heap = heap;
    }

    /** Until the pass ends, its step's admission pays for the verdicts. */
    static Evaluation of(
            Question question,
            long step,
            DecodedWork work,
            CompletableFuture<List<Verdict>> pass,
            Quota heap,
            KeptValues attempt) {
        Evaluation evaluation = new Evaluation(question, step, work, heap);
        evaluation.verdicts = pass;
        var _ = pass.whenComplete((found, failure) -> {
            if (failure == null) {
                evaluation.keep(found, attempt);
            } else {
                evaluation.free();
            }
        });
        return evaluation;
    }

    long cells() {
        return cells;
    }

    boolean usesValues() {
        return usesValues;
    }

    synchronized boolean isRunning() {
        return verdicts != null && !verdicts.isDone();
    }

    long step() {
        return step;
    }

    boolean asked(Question other) {
        return question.equals(other);
    }

    /** A later step may ask the same only to have values kept, or may bring the recipes that were missing. It then needs a pass of its own. */
    boolean serves(Set<Lineage> toKeep, KeptValues attempt) {
        Set<Lineage> held = attempt.inventory().values();
        synchronized (this) {
            if (verdicts == null) {
                return wasAnswered && held.containsAll(toKeep);
            }
            return switch (verdicts.state()) {
                case RUNNING -> keeps.containsAll(toKeep);
                case SUCCESS -> isAnswer(verdicts.resultNow()) && held.containsAll(toKeep);
                case FAILED, CANCELLED -> false;
            };
        }
    }

    /** Empty if they are gone. If they turn out to be, the future fails by cancellation, and the step is then asked again. */
    synchronized Optional<CompletableFuture<List<Verdict>>> verdicts() {
        return verdicts != null
                ? Optional.of(verdicts).filter(pass -> !pass.isCompletedExceptionally())
                : Optional.ofNullable(paged).map(pages -> CompletableFuture.supplyAsync(() -> read(pages)));
    }

    void free() {
        PagedVerdicts pages;
        synchronized (this) {
            heap.giveBack(heapBytes);
            heapBytes = 0;
            verdicts = null;
            pages = paged;
            paged = null;
        }
        if (pages != null) {
            pages.free();
        }
    }

    private static boolean isAnswer(List<Verdict> found) {
        return found.stream().anyMatch(Cleared.class::isInstance)
                && found.stream().noneMatch(Verdict.Forgotten.class::isInstance);
    }

    private List<Verdict> read(PagedVerdicts pages) {
        return pages.read().orElseThrow(() -> {
            free();
            return new CancellationException();
        });
    }

    /** It may write to a disk, and so holds no lock meanwhile. */
    private void keep(List<Verdict> found, KeptValues attempt) {
        synchronized (this) {
            if (verdicts == null) {
                return;
            } else if (cells <= MOST_CELLS_ON_THE_HEAP && heap.tryTake(cells * Double.BYTES)) {
                heapBytes = cells * Double.BYTES;
                return;
            }
        }
        Optional<PagedVerdicts> pages = PagedVerdicts.of(found, attempt);
        synchronized (this) {
            if (verdicts != null) {
                verdicts = null;
                wasAnswered = isAnswer(found);
                paged = pages.orElse(null);
                return;
            }
        }
        pages.ifPresent(PagedVerdicts::free);
    }
}
