package org.larkspur.language.value;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;

/**
 * One walk over the pending nodes that some roots reach. It computes what has become computable, and finds the
 * aggregates that can be asked now. What no root reaches is never computed and never asked.
 */
public final class GraphWalk {
    /** What does not fit in one round trip waits for the next. */
    private static final int MAX_DEMANDS = 1000;

    private static final long MAX_CELLS = 1 << 24;

    private final Graph graph;
    private final int number;
    private final List<Demand> demands = new ArrayList<>();
    private final Deque<Lazy<?>> open = new ArrayDeque<>();
    private int pending;
    private long cells;

    GraphWalk(Graph graph, int number) {
        this.graph = graph;
        this.number = number;
    }

    /** A root of the run as it surely is. Its failure is the script's. */
    public void certain(Lazy<?> root) {
        walk(root, false);
        root.throwIfFailed();
    }

    /** A variable of the run as it surely is. The script may never use it, or may recover from its refusal. */
    public void live(Lazy<?> root) {
        walk(root, false);
        if (root.state == Lazy.State.FAILED && Lazy.endsTheRun(root.failure)) {
            root.throwIfFailed();
        }
    }

    /** A root that lies beyond a guess. These come after the certain ones. */
    public void speculative(Lazy<?> root) {
        walk(root, true);
    }

    /** A node is marked with minus the sweep's number while its inputs are walked, and with the number after. */
    private void walk(Lazy<?> root, boolean speculative) {
        if (root.isPending()) {
            open.push(root);
        }
        while (!open.isEmpty()) {
            Lazy<?> node = open.peek();
            if (node.sweep == number) {
                open.pop();
            } else if (node.sweep == -number) {
                open.pop().sweep = number;
                update(node, speculative);
            } else {
                node.sweep = -number;
                for (int i = node.inputs.length - 1; i >= 0; i--) {
                    if (node.inputs[i].isPending()) {
                        open.push(node.inputs[i]);
                    }
                }
            }
        }
    }

    private void update(Lazy<?> node, boolean speculative) {
        try {
            graph.update(node);
        } catch (LarkspurException failure) {
            node.fail(failure);
        }
        pending += node.isPending() ? 1 : 0;
        if (node.question != null && node.question.sweep != number && hasRoomFor(node.question)) {
            node.question.sweep = number;
            cells += node.question.cells;
            demands.add(new Asked(node.fragment().orElseThrow(), node.line, speculative, node.question));
        }
    }

    private boolean hasRoomFor(PendingAggregate question) {
        return demands.isEmpty() || (demands.size() < MAX_DEMANDS && cells + question.cells <= MAX_CELLS);
    }

    /** Ends the walk, and tells whether it found anything to ask. */
    public boolean finish() {
        graph.backlog().recount(demands.size(), pending);
        return !demands.isEmpty();
    }

    public Progress.Waiting startTrip() {
        graph.startTrip();
        return new Progress.Waiting(List.copyOf(demands));
    }

    private record Asked(Fragment fragment, int line, boolean speculative, PendingAggregate question)
            implements Demand {
        @Override
        public void supply(Matrix value) {
            if (value.rows() != fragment.resultRows() || value.cols() != fragment.resultCols()) {
                throw new IllegalArgumentException(value + " is not the shape of the aggregate");
            }
            question.answer = value;
        }

        @Override
        public void refuse(LarkspurException reason) {
            question.refusal = reason;
        }
    }
}
