package org.larkspur.spark.wire;

import com.esotericsoftware.kryo.kryo5.Kryo;
import com.esotericsoftware.kryo.kryo5.Serializer;
import com.esotericsoftware.kryo.kryo5.io.Input;
import com.esotericsoftware.kryo.kryo5.io.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Writes an expression as a flat list of the nodes that the message does not hold yet, since a recipe can be too deep to
 * recurse over. Nodes go by identity: a value and the keep around it are equal.
 */
final class RecipeSerializer extends Serializer<RowExpr> {
    @Override
    public void write(Kryo kryo, Output out, RowExpr root) {
        Map<RowExpr, Integer> positions = ofPayload(kryo, IdentityHashMap::new);
        List<RowExpr> fresh = RowExpr.inputsFirst(List.of(root), positions::containsKey);
        out.writeVarInt(fresh.size(), true);
        for (RowExpr node : fresh) {
            kryo.writeClassAndObject(out, node.op());
            out.writeVarInt(node.inputs().size(), true);
            node.inputs().forEach(input -> out.writeVarInt(positions.get(input), true));
            positions.put(node, positions.size());
        }
        out.writeVarInt(positions.get(root), true);
    }

    @Override
    public RowExpr read(Kryo kryo, Input in, Class<? extends RowExpr> type) {
        List<RowExpr> nodes = ofPayload(kryo, ArrayList::new);
        for (int left = in.readVarInt(true); left > 0; left--) {
            RowOp op = (RowOp) kryo.readClassAndObject(in);
            RowExpr[] inputs = new RowExpr[in.readVarInt(true)];
            Arrays.setAll(inputs, _ -> nodes.get(in.readVarInt(true)));
            nodes.add(RowExpr.of(op, List.of(inputs)));
        }
        return nodes.get(in.readVarInt(true));
    }

    @SuppressWarnings("unchecked")
    private <T> T ofPayload(Kryo kryo, Supplier<T> empty) {
        if (!kryo.getGraphContext().containsKey(this)) {
            kryo.getGraphContext().put(this, empty.get());
        }
        return (T) kryo.getGraphContext().get(this);
    }
}
