package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Curve;
import org.larkspur.algebra.library.Variable;

/** How one call's arguments use the stored columns, and so which rarities the site must look for. */
final class ColumnUses {
    private final Set<Rarity> values = new LinkedHashSet<>();
    private final Map<DatasetName, RarePair> pairs = new TreeMap<>();

    void asStored(Variable column) {
        pairsBeside(stored(column)).columns().add(stored(column).index());
    }

    /** Counts have long thin tails, and a logarithm is their usual curve. It does not tell so many values apart. */
    void inCurve(Variable column, Curve.Kind kind) {
        values.add(new RareValue(
                stored(column).dataset(),
                stored(column).index(),
                kind == Curve.Kind.LOG || kind == Curve.Kind.LOG_OF_ONE_MORE));
        asStored(column);
    }

    void inRatio(Variable numerator, Variable divisor) {
        Stream.of(stored(numerator), stored(divisor))
                .forEach(factor -> values.add(new SparseFactor(factor.dataset(), factor.index())));
        values.add(new RareValue(stored(divisor).dataset(), stored(divisor).index(), true));
        pairsBeside(stored(numerator)).numerators().add(stored(numerator).index());
    }

    /** @param starts where each of the column's segments but the lowest begins */
    void tested(StoredColumn column, Collection<Double> starts) {
        pairsBeside(column)
                .tested()
                .merge(
                        column.index(),
                        List.copyOf(starts),
                        (some, more) -> Stream.concat(some.stream(), more.stream())
                                .distinct()
                                .sorted()
                                .toList());
    }

    List<Rarity> rarities(boolean ofPairsToo) {
        List<Rarity> all = new ArrayList<>(values);
        if (ofPairsToo) {
            all.addAll(pairs.values());
        }
        return List.copyOf(all);
    }

    private RarePair pairsBeside(StoredColumn column) {
        return pairs.computeIfAbsent(
                column.dataset(), dataset -> new RarePair(dataset, new HashSet<>(), new HashSet<>(), new HashMap<>()));
    }

    static StoredColumn stored(Variable column) {
        return StoredColumn.of(column.recipe()).orElseThrow();
    }
}
