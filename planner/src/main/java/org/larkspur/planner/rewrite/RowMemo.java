package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Something known of every row expression, worked out from what is known of its inputs. Each iteration of a loop adds a
 * few nodes on top of old ones, so only the new ones are visited. What has not been asked for lately is forgotten.
 */
public final class RowMemo<T> {
    private static final int GENERATION = 256;

    private final BiFunction<RowExpr, List<T>, T> rule;
    private Map<RowExpr, T> young = new HashMap<>();
    private Map<RowExpr, T> old = Map.of();

    /** @param rule is given a node and the results for its inputs, and never returns null */
    public RowMemo(BiFunction<RowExpr, List<T>, T> rule) {
        this.rule = rule;
    }

    public T of(RowExpr root) {
        if (remembers(root)) {
            return young.get(root);
        }
        if (young.size() > GENERATION) {
            old = young;
            young = new HashMap<>();
        }
        for (RowExpr node : RowExpr.inputsFirst(List.of(root), this::remembers)) {
            List<T> inputs = new ArrayList<>(node.inputs().size());
            node.inputs().forEach(input -> inputs.add(young.get(input)));
            young.put(node, rule.apply(node, inputs));
        }
        return young.get(root);
    }

    private boolean remembers(RowExpr node) {
        return young.computeIfAbsent(node, old::get) != null;
    }
}
