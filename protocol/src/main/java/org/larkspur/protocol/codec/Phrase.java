package org.larkspur.protocol.codec;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.protocol.Wire;

/**
 * A sub-expression that a job keeps repeating, under a number that never means anything else. It contains no Keep and
 * no Recall, so its lineage says all there is to say about it.
 */
final class Phrase {
    /** What one link's phrasebook may weigh, at either end. */
    static final int BOOK_WEIGHT = 16 << 20;
    /** Allows for the objects that hold a node. */
    static final int NODE_WEIGHT = 256;

    private static final AtomicLong NUMBERS = new AtomicLong();

    private final Wire.Definition definition;
    private final List<Phrase> inputs;
    private final int depth;

    Phrase(RowOp op, List<Phrase> inputs) {
        Wire.Node.Builder node = Nodes.encode(op);
        inputs.forEach(input -> node.addInputs(input.number()));
        this.definition = Wire.Definition.newBuilder()
                .setPhrase(NUMBERS.incrementAndGet())
                .setNode(node)
                .build();
        this.inputs = List.copyOf(inputs);
        this.depth = 1 + inputs.stream().mapToInt(Phrase::depth).max().orElse(0);
    }

    static int weightOf(Wire.Definition definition) {
        return NODE_WEIGHT + definition.getSerializedSize();
    }

    long number() {
        return definition.getPhrase();
    }

    Wire.Definition definition() {
        return definition;
    }

    List<Phrase> inputs() {
        return inputs;
    }

    int depth() {
        return depth;
    }
}
