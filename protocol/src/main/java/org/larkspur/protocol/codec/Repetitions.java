package org.larkspur.protocol.codec;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Notices which sub-expressions one attempt sends again in a later round trip, and makes dictionary entries of them. */
final class Repetitions {
    private static final int MAX_WEIGHT = 1 << 20;
    /** A chain that grows with every iteration is never an entry, and defining an entry may recurse this far. */
    private static final int MAX_DEPTH = 48;

    private static final class Sighting {
        final long round;
        final long weight;
        DictionaryEntry dictionaryEntry;

        Sighting(long round, long weight) {
            this.round = round;
            this.weight = weight;
        }
    }

    private final LinkedHashMap<Lineage, Sighting> recent = new LinkedHashMap<>(64, 0.75f, true);
    private long weight;
    private long round;

    void nextRound() {
        round++;
        while (weight > MAX_WEIGHT) {
            weight -= recent.pollFirstEntry().getValue().weight;
        }
    }

    /**
     * @param node has no Keep or Recall in it
     * @param dictionaryEntries of the nodes that have one, its inputs among them
     */
    Optional<DictionaryEntry> see(RowExpr node, Map<RowExpr, DictionaryEntry> dictionaryEntries) {
        Sighting sighting = recent.get(node.lineage());
        if (sighting == null) {
            sighting = new Sighting(round, weightOf(node));
            if (sighting.weight <= MAX_WEIGHT / 4) {
                recent.put(node.lineage(), sighting);
                weight += sighting.weight;
            }
        } else if (sighting.dictionaryEntry == null && sighting.round < round) {
            List<DictionaryEntry> inputs =
                    node.inputs().stream().map(dictionaryEntries::get).toList();
            if (inputs.stream().allMatch(input -> input != null && input.depth() < MAX_DEPTH)) {
                sighting.dictionaryEntry = new DictionaryEntry(node.op(), inputs);
            }
        }
        return Optional.ofNullable(sighting.dictionaryEntry);
    }

    private static long weightOf(RowExpr node) {
        long words = switch (node.op().unperturbed()) {
            case RowOp.Constant(Matrix row) -> row.values().length;
            case RowOp.Product(Matrix factor) -> factor.values().length;
            case RowOp.Select(int[] columns) -> columns.length;
            default -> node.inputs().size();
        };
        return DictionaryEntry.NODE_WEIGHT + words * Long.BYTES;
    }
}
