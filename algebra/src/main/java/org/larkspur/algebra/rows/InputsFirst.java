package org.larkspur.algebra.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** One walk of {@link RowExpr#inputsFirst}. Every step of planning takes one, so it marks the nodes in a table without entries. */
final class InputsFirst {
    private RowExpr[] open = new RowExpr[16];
    private int depth;
    private RowExpr[] entered = new RowExpr[32];
    private boolean[] listed = new boolean[entered.length];
    private int count;

    List<RowExpr> of(Collection<RowExpr> roots, Predicate<RowExpr> known) {
        List<RowExpr> order = new ArrayList<>();
        Object[] tops = roots.toArray();
        for (int i = tops.length - 1; i >= 0; i--) {
            push((RowExpr) tops[i]);
        }
        while (depth > 0) {
            RowExpr node = open[depth - 1];
            int slot = slotOf(node);
            if (entered[slot] == null && !known.test(node)) {
                enter(node, slot);
                for (int i = node.inputs().size() - 1; i >= 0; i--) {
                    push(node.input(i));
                }
            } else {
                depth--;
                if (entered[slot] != null && !listed[slot]) {
                    listed[slot] = true;
                    order.add(node);
                }
            }
        }
        return order;
    }

    private void push(RowExpr node) {
        open = depth < open.length ? open : Arrays.copyOf(open, 2 * depth);
        open[depth++] = node;
    }

    @SuppressWarnings("ReferenceEquality")
    private int slotOf(RowExpr node) {
        int slot = node.salt & (entered.length - 1);
        while (entered[slot] != null && entered[slot] != node) {
            slot = (slot + 1) & (entered.length - 1);
        }
        return slot;
    }

    private void enter(RowExpr node, int slot) {
        entered[slot] = node;
        if (2 * ++count <= entered.length) {
            return;
        }
        RowExpr[] nodes = entered;
        boolean[] marks = listed;
        entered = new RowExpr[4 * nodes.length];
        listed = new boolean[entered.length];
        for (int old = 0; old < nodes.length; old++) {
            if (nodes[old] != null) {
                int moved = slotOf(nodes[old]);
                entered[moved] = nodes[old];
                listed[moved] = marks[old];
            }
        }
    }
}
