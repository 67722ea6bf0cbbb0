package org.larkspur.accuracy.loops;

import java.util.List;
import java.util.Map;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;

/** Asks in one round trip for what a script will demand turn by turn, so that the script finds the replies in the log. */
final class EarlyDemands implements Execution {
    private List<Demand> waiting;

    private record Unheeded(Fragment fragment, int line, boolean speculative) implements Demand {
        @Override
        public void supply(Matrix value) {}

        @Override
        public void refuse(LarkspurException reason) {}
    }

    EarlyDemands(List<Demand> foreseen) {
        waiting = foreseen.stream()
                .<Demand>map(demand -> new Unheeded(demand.fragment(), demand.line(), demand.speculative()))
                .toList();
    }

    @Override
    public Progress advance() {
        List<Demand> demands = waiting;
        waiting = List.of();
        return demands.isEmpty() ? new Progress.Finished(List.of(), List.of()) : new Progress.Waiting(demands);
    }

    @Override
    public Map<RowExpr, Integer> liveRows() {
        return Map.of();
    }

    @Override
    public List<Integer> linesSizedByData() {
        return List.of();
    }

    @Override
    public void follow(Map<Fork.Visit, Boolean> arms) {}

    @Override
    public List<Fork> forks() {
        return List.of();
    }

    @Override
    public Operands operands() {
        return new Operands();
    }
}
