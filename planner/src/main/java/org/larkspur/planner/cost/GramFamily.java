package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.GramPlace;

/**
 * Call sites that would draw on the same X'X, and so are decided together: in PCA, the means, the deviations and the
 * covariance.
 */
public record GramFamily(List<CallSite> members, List<GramPlace> options, GramDecision template, String subject) {
    /** The families for which there is a choice to make. A lone sum is none: the gate sees it as it was written. */
    public static List<GramFamily> in(Forecast forecast) {
        Set<TableKey> wanted = forecast.aggregates()
                .flatMap(ask -> ask.needs().stream())
                .map(Coverage::key)
                .collect(Collectors.toSet());
        List<Builder> builders = new ArrayList<>();
        forecast.aggregates().filter(ask -> ask.allows(GramPlace.CENTRE)).forEach(ask -> {
            Builder joined = new Builder(ask, wanted);
            for (Iterator<Builder> others = builders.iterator(); others.hasNext(); ) {
                Builder other = others.next();
                if (other.members.contains(ask.origin())
                        || other.largest.contains(largestOf(ask, wanted).key())) {
                    others.remove();
                    joined = other.absorb(joined);
                }
            }
            builders.add(joined);
        });
        return builders.stream()
                .filter(Builder::isAChoice)
                .map(Builder::family)
                .sorted(Comparator.comparingInt(GramFamily::line))
                .toList();
    }

    public int line() {
        return members.stream().mapToInt(CallSite::line).max().orElseThrow();
    }

    private static Coverage largestOf(Aggregate ask, Set<TableKey> wanted) {
        return ask.needs().stream()
                .map(need -> need.key().isMargin() && wanted.contains(need.key().square()) ? need.square() : need)
                .max(Comparator.comparingLong(Coverage::cells))
                .orElseThrow();
    }

    private static final class Builder {
        private final Set<CallSite> members = new LinkedHashSet<>();
        private final Set<TableKey> largest = new HashSet<>();
        private final Map<RowExpr, BitSet> columns = new HashMap<>();
        private final Set<GramPlace> options = EnumSet.of(GramPlace.CENTRE);
        private final TableKey first;
        private int asks = 1;
        private boolean asksForAMatrix;
        private boolean needsTables;
        private boolean sumsFromSquare;

        Builder(Aggregate ask, Set<TableKey> wanted) {
            first = largestOf(ask, wanted).key();
            members.add(ask.origin());
            largest.add(first);
            for (Coverage need : ask.needs()) {
                want(need.key().left(), need.left());
                want(need.key().right(), need.right());
                sumsFromSquare |=
                        need.key().isMargin() && wanted.contains(need.key().square());
            }
            Stream.of(GramPlace.values()).filter(ask::allows).forEach(options::add);
            asksForAMatrix = ask.origin().rows() > 1 && ask.origin().cols() > 1;
            needsTables = !ask.allows(GramPlace.SCAN);
        }

        Builder absorb(Builder other) {
            members.addAll(other.members);
            largest.addAll(other.largest);
            other.columns.forEach(this::want);
            options.addAll(other.options);
            asks += other.asks;
            asksForAMatrix |= other.asksForAMatrix;
            needsTables |= other.needsTables;
            sumsFromSquare |= other.sumsFromSquare;
            return this;
        }

        boolean isAChoice() {
            return asks > largest.size() || asksForAMatrix || needsTables;
        }

        GramFamily family() {
            GramDecision template = new GramDecision(GramPlace.CENTRE, columns, sumsFromSquare);
            int width = columns.get(first.left()).cardinality();
            String subject = "%d linear aggregate%s over %d column%s of %s"
                    .formatted(
                            asks,
                            asks == 1 ? "" : "s",
                            width,
                            width == 1 ? "" : "s",
                            new TreeSet<>(first.left().datasets()));
            return new GramFamily(List.copyOf(members), List.copyOf(options), template, subject);
        }

        private void want(RowExpr atom, BitSet some) {
            columns.computeIfAbsent(atom, _ -> new BitSet()).or(some);
        }
    }
}
