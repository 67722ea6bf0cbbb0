package org.larkspur.language.value;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides how far a loop runs ahead of its aggregates. It goes on while iterations bring new aggregates that could be
 * asked at once, as in a loop over columns. It waits when all of an iteration's aggregates need earlier ones.
 */
public final class LoopLookahead {
    private static final int MAX_QUESTIONS = 400;
    private static final int MAX_QUESTIONS_OF_CALLS = 4000;
    private static final int MAX_NODES = 20_000;
    private static final long MAX_CELLS = 1 << 22;

    private final List<Lazy<?>> notYetAskable = new ArrayList<>();
    private boolean broughtQuestion;
    private int questions;
    private int nodes;
    private long cells;

    void addNode() {
        nodes++;
    }

    void addCells(long count) {
        cells += count;
    }

    void addQuestion() {
        broughtQuestion = true;
        questions++;
    }

    void addDependent(Lazy<?> aggregate) {
        notYetAskable.add(aggregate);
    }

    void recount(int openQuestions, int pendingNodes) {
        questions = openQuestions;
        nodes = pendingNodes;
        cells = 0;
    }

    public boolean isFull() {
        return questions >= MAX_QUESTIONS || nodes >= MAX_NODES || cells >= MAX_CELLS;
    }

    /** Whether the round trip has room for what a further call of {@code lapply} may ask. */
    public boolean allowsAnotherCall() {
        return questions < MAX_QUESTIONS_OF_CALLS && cells < MAX_CELLS;
    }

    /** Asked at a loop's back edge. */
    public boolean allowsIteration() {
        if (isFull()) {
            return false;
        }
        for (Lazy<?> aggregate : notYetAskable) {
            if (broughtQuestion || aggregate.trips <= 1) {
                return true;
            }
        }
        return notYetAskable.isEmpty();
    }

    public void startIteration() {
        broughtQuestion = false;
        notYetAskable.clear();
    }
}
