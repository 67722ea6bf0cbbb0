package org.larkspur.algebra.rows;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;

/** Finds the datasets' columns on whose values some recipes depend. */
public final class ColumnsRead {
    private final Map<RowExpr, BitSet> needed = new IdentityHashMap<>();
    private final Map<DatasetName, BitSet> read = new HashMap<>();

    private ColumnsRead() {}

    /** By position. What lies behind a {@link RowOp.Recall} does not count. */
    public static Map<DatasetName, BitSet> by(Collection<RowExpr> roots) {
        ColumnsRead walk = new ColumnsRead();
        roots.forEach(root -> walk.of(root).set(0, root.cols()));
        for (RowExpr node : RowExpr.inputsFirst(roots).reversed()) {
            if (!walk.of(node).isEmpty()) {
                walk.passDown(node, walk.of(node));
            }
        }
        return walk.read;
    }

    private BitSet of(RowExpr node) {
        return needed.computeIfAbsent(node, _ -> new BitSet());
    }

    private void passDown(RowExpr node, BitSet wanted) {
        List<RowExpr> inputs = node.inputs();
        switch (node.op().unperturbed()) {
            case RowOp.Source source ->
                read.computeIfAbsent(source.dataset(), _ -> new BitSet()).or(wanted);
            case RowOp.Constant _, RowOp.HeldBy _, RowOp.RandomFold _, RowOp.Recall _ -> {}
            case RowOp.Select(int[] columns) ->
                wanted.stream().forEach(col -> of(inputs.getFirst()).set(columns[col]));
            case RowOp.Concat _ -> {
                int first = 0;
                for (RowExpr input : inputs) {
                    of(input).or(wanted.get(first, first + input.cols()));
                    first += input.cols();
                }
            }
            case RowOp.Product(Matrix factor) ->
                IntStream.range(0, factor.rows())
                        .filter(row -> wanted.stream().anyMatch(col -> factor.get(row, col) != 0))
                        .forEach(of(inputs.getFirst())::set);
            case RowOp.Fold _ -> of(inputs.getFirst()).set(0, inputs.getFirst().cols());
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _, RowOp.Keep _, RowOp.Perturbed _ -> {
                for (RowExpr input : inputs) {
                    if (input.cols() == 1) {
                        of(input).set(0);
                    } else {
                        of(input).or(wanted);
                    }
                }
            }
        }
    }
}
