package org.larkspur.protocol.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.protocol.Wire;

/** Encodes one attempt's round trips. Not for several threads. */
public final class WorkEncoder {
    private final Repetitions repetitions = new Repetitions();

    /** Sites that are given the very same fragments share one encoding. */
    public Map<SiteId, EncodedWork> encode(Map<SiteId, Work> roundTrip) {
        repetitions.nextRound();
        Map<Work, EncodedWork> distinct = new IdentityHashMap<>(4);
        Map<SiteId, EncodedWork> encoded = new LinkedHashMap<>();
        roundTrip.forEach((site, work) -> {
            Work first = distinct.containsKey(work)
                    ? work
                    : distinct.keySet().stream()
                            .filter(other -> same(work, other))
                            .findAny()
                            .orElse(work);
            encoded.put(site, distinct.computeIfAbsent(first, one -> new Listing().write(one)));
        });
        return encoded;
    }

    /** By identity, because a fragment that keeps or recalls a value equals one that does not. */
    private static boolean same(Work one, Work other) {
        return one.retained().equals(other.retained())
                && one.checks().equals(other.checks())
                && one.fragments().size() == other.fragments().size()
                && IntStream.range(0, one.fragments().size())
                        .allMatch(
                                i -> one.fragments().get(i) == other.fragments().get(i));
    }

    /** One work's flat list of nodes. */
    private final class Listing {
        private final Wire.Work.Builder wire = Wire.Work.newBuilder();
        private final Set<RowExpr> plain = Collections.newSetFromMap(new IdentityHashMap<>());
        private final Map<RowExpr, DictionaryEntry> dictionaryEntries = new IdentityHashMap<>();
        private final Map<Lineage, Integer> plainPositions = new HashMap<>();
        private final Map<RowExpr, Integer> otherPositions = new IdentityHashMap<>();
        private final List<DictionaryEntry> used = new ArrayList<>();

        EncodedWork write(Work work) {
            List<RowExpr> roots = new ArrayList<>();
            work.fragments().forEach(fragment -> roots.addAll(fragment.roots()));
            RowExpr.inputsFirst(roots).forEach(this::classify);
            RowExpr.inputsFirst(roots, dictionaryEntries::containsKey).forEach(this::positionOf);
            work.fragments().forEach(fragment -> wire.addFragments(Fragments.encode(fragment, this::positionOf)));
            work.retained().stream().sorted().forEach(kept -> wire.addRetained(Identifiers.encode(kept)));
            work.checks().forEach(check -> wire.addChecks(RangeChecks.encode(check, work.fragments())));
            return new EncodedWork(wire.build(), used);
        }

        private void classify(RowExpr node) {
            Nodes.checkLimits(node);
            if (!(node.op() instanceof RowOp.Keep || node.op() instanceof RowOp.Recall)
                    && plain.containsAll(node.inputs())) {
                plain.add(node);
                repetitions
                        .see(node, dictionaryEntries)
                        .ifPresent(dictionaryEntry -> dictionaryEntries.put(node, dictionaryEntry));
            }
        }

        /** Lists the node if it is new. Its inputs are listed already, or are dictionary entries. */
        private long positionOf(RowExpr node) {
            boolean isPlain = plain.contains(node);
            Integer position = isPlain ? plainPositions.get(node.lineage()) : otherPositions.get(node);
            if (position == null) {
                wire.addNodes(describe(node));
                position = wire.getNodesCount() - 1;
                if (isPlain) {
                    plainPositions.put(node.lineage(), position);
                } else {
                    otherPositions.put(node, position);
                }
            }
            return position;
        }

        private Wire.Node.Builder describe(RowExpr node) {
            DictionaryEntry dictionaryEntry = dictionaryEntries.get(node);
            if (dictionaryEntry != null) {
                used.add(dictionaryEntry);
                return Wire.Node.newBuilder().setDictionaryEntry(dictionaryEntry.number());
            }
            Wire.Node.Builder described = Nodes.encode(node.op());
            node.inputs().forEach(input -> described.addInputs(positionOf(input)));
            return described;
        }
    }
}
