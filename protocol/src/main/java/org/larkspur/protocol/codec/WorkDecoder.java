package org.larkspur.protocol.codec;

import static org.larkspur.protocol.codec.Messages.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.protocol.Wire;

/** Rebuilds the work in one link's steps, and keeps that link's phrasebook. Not for several threads. */
public final class WorkDecoder {
    private final Map<Long, RowExpr> phrasebook = new HashMap<>();
    private long weight;

    /** Every step must pass through here, in order, even one that will not be served: later ones use its phrases. */
    public Work decode(Wire.Step step) {
        learn(step);
        require(step.getWork().size() <= EncodedWork.MAX_BYTES, "too large a work");
        Wire.Work work = Messages.parse(Wire.Work.getDefaultInstance(), step.getWork());
        require(work.getFragmentsCount() <= EncodedWork.MAX_FRAGMENTS, "too many fragments");

        List<RowExpr> nodes = new ArrayList<>(work.getNodesCount());
        LongFunction<RowExpr> earlier = position -> {
            require(position >= 0 && position < nodes.size(), "a node used before it is listed");
            return nodes.get((int) position);
        };
        for (Wire.Node node : work.getNodesList()) {
            nodes.add(node.hasPhrase() ? phrase(node.getPhrase()) : Nodes.decode(node, earlier));
        }
        List<Fragment> fragments = new ArrayList<>(work.getFragmentsCount());
        work.getFragmentsList().forEach(fragment -> fragments.add(Fragments.decode(fragment, earlier)));
        Set<Lineage> retained = new HashSet<>();
        work.getRetainedList().forEach(kept -> retained.add(Identifiers.decode(kept)));
        return new Work(fragments, retained);
    }

    /**
     * A bad definition is passed over, not thrown. Those after it may be sound and another job's, and only work that
     * uses the bad one should be refused.
     */
    private void learn(Wire.Step step) {
        if (step.getForgetPhrases()) {
            phrasebook.clear();
            weight = 0;
        }
        for (Wire.Definition definition : step.getDefinitionsList()) {
            weight += Phrase.weightOf(definition);
            require(weight <= Phrase.BOOK_WEIGHT, "more phrases than a book holds");
            try {
                phrasebook.put(definition.getPhrase(), Nodes.decode(definition.getNode(), this::phrase));
            } catch (IllegalArgumentException malformed) {
                phrasebook.remove(definition.getPhrase());
            }
        }
    }

    private RowExpr phrase(long number) {
        RowExpr phrase = phrasebook.get(number);
        require(phrase != null, "an unknown phrase");
        return phrase;
    }
}
