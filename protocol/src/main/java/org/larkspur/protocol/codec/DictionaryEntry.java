package org.larkspur.protocol.codec;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.protocol.Wire;

/**
 * A sub-expression that a job keeps repeating, under a number that never means anything else. It contains no Keep and
 * no Recall, so its lineage says all there is to say about it.
 */
final class DictionaryEntry {
    /** What one link's dictionary may weigh, at either end. */
    static final int DICTIONARY_WEIGHT = 16 << 20;
    /** Allows for the objects that hold a node. */
    static final int NODE_WEIGHT = 256;

    private static final AtomicLong NUMBERS = new AtomicLong();

    private final Wire.Definition definition;
    private final List<DictionaryEntry> inputs;
    private final int depth;

    DictionaryEntry(RowOp op, List<DictionaryEntry> inputs) {
        Wire.Node.Builder node = Nodes.encode(op);
        inputs.forEach(input -> node.addInputs(input.number()));
        this.definition = Wire.Definition.newBuilder()
                .setDictionaryEntry(NUMBERS.incrementAndGet())
                .setNode(node)
                .build();
        this.inputs = List.copyOf(inputs);
        this.depth = 1 + inputs.stream().mapToInt(DictionaryEntry::depth).max().orElse(0);
    }

    static int weightOf(Wire.Definition definition) {
        return NODE_WEIGHT + definition.getSerializedSize();
    }

    long number() {
        return definition.getDictionaryEntry();
    }

    Wire.Definition definition() {
        return definition;
    }

    List<DictionaryEntry> inputs() {
        return inputs;
    }

    int depth() {
        return depth;
    }
}
