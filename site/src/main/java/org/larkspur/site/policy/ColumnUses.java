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
import org.larkspur.algebra.rows.RowOp;

/** How one call's arguments use the stored columns, and so which rarities the site must look for. */
final class ColumnUses {
    private final Set<Rarity> values = new LinkedHashSet<>();
    private final Map<DatasetName, RarePair> pairs = new TreeMap<>();

    void asStored(Variable column) {
        pairsBeside(column).columns().add(indexOf(column));
    }

    /** Counts have long thin tails, and a logarithm is their usual curve. It does not tell so many values apart. */
    void inCurve(Variable column, Curve.Kind kind) {
        values.add(new RareValue(
                datasetOf(column), indexOf(column), kind == Curve.Kind.LOG || kind == Curve.Kind.LOG_OF_ONE_MORE));
        asStored(column);
    }

    void inRatio(Variable numerator, Variable divisor) {
        values.add(new RareValue(datasetOf(divisor), indexOf(divisor), true));
        pairsBeside(numerator).numerators().add(indexOf(numerator));
    }

    /** @param starts where each of the column's segments but the lowest begins */
    void tested(Variable column, Collection<Double> starts) {
        pairsBeside(column)
                .tested()
                .merge(
                        indexOf(column),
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

    private RarePair pairsBeside(Variable column) {
        return pairs.computeIfAbsent(
                datasetOf(column), dataset -> new RarePair(dataset, new HashSet<>(), new HashSet<>(), new HashMap<>()));
    }

    private static DatasetName datasetOf(Variable stored) {
        return Segments.sourceOf(stored.recipe()).dataset();
    }

    private static int indexOf(Variable stored) {
        return ((RowOp.Select) stored.recipe().op()).columns()[0];
    }
}
