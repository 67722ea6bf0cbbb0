package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.protocol.Wire;

/** Rebuilds the work in one link's steps, and keeps that link's dictionary. Not for several threads. */
public final class WorkDecoder {
    private Map<Long, RowExpr> dictionary = new HashMap<>();
    private long weight;

    /** Every step must pass through here, in order, even one that will not be served: later ones use its dictionary entries. */
    public Work decode(Wire.Step step) {
        return read(step).get();
    }

    /** As {@link #decode}, but takes only the step's dictionary entries now. The rest may follow after later steps. */
    public Supplier<Work> read(Wire.Step step) {
        learn(step);
        Map<Long, RowExpr> entries = dictionary;
        return () -> workOf(step, entries);
    }

    private static Work workOf(Wire.Step step, Map<Long, RowExpr> entries) {
        require(step.getWork().size() <= EncodedWork.MAX_BYTES, "too large a work");
        Wire.Work work = Messages.parse(Wire.Work.getDefaultInstance(), step.getWork());
        require(work.getFragmentsCount() <= EncodedWork.MAX_FRAGMENTS, "too many fragments");
        require(work.getNodesCount() <= EncodedWork.MAX_NODES, "too many nodes");

        List<RowExpr> nodes = new ArrayList<>(work.getNodesCount());
        LongFunction<RowExpr> earlier = position -> {
            require(position >= 0 && position < nodes.size(), "a node used before it is listed");
            return nodes.get((int) position);
        };
        for (Wire.Node node : work.getNodesList()) {
            nodes.add(
                    node.hasDictionaryEntry()
                            ? entryOf(entries, node.getDictionaryEntry())
                            : Nodes.decode(node, earlier));
        }
        List<Fragment> fragments = new ArrayList<>(work.getFragmentsCount());
        work.getFragmentsList().forEach(fragment -> fragments.add(Fragments.decode(fragment, earlier)));
        Set<Lineage> retained = new HashSet<>();
        work.getRetainedList().forEach(kept -> retained.add(Identifiers.decode(kept)));
        require(work.getChecksCount() <= RangeCheck.MOST_IN_A_STEP, "too many checks");
        return new Work(
                fragments,
                retained,
                work.getChecksList().stream()
                        .map(check -> RangeChecks.decode(check, fragments))
                        .toList());
    }

    /**
     * A bad definition is passed over, not thrown. Those after it may be sound and another job's, and only work that
     * uses the bad one should be refused.
     */
    private void learn(Wire.Step step) {
        if (step.getForgetDictionaryEntries()) {
            dictionary = new HashMap<>();
            weight = 0;
        }
        for (Wire.Definition definition : step.getDefinitionsList()) {
            weight += DictionaryEntry.weightOf(definition);
            require(weight <= DictionaryEntry.DICTIONARY_WEIGHT, "more entries than the dictionary holds");
            try {
                dictionary.put(
                        definition.getDictionaryEntry(),
                        Nodes.decode(definition.getNode(), number -> entryOf(dictionary, number)));
            } catch (IllegalArgumentException malformed) {
                dictionary.remove(definition.getDictionaryEntry());
            }
        }
    }

    private static RowExpr entryOf(Map<Long, RowExpr> entries, long number) {
        RowExpr dictionaryEntry = entries.get(number);
        require(dictionaryEntry != null, "an unknown dictionary entry");
        return dictionaryEntry;
    }
}
