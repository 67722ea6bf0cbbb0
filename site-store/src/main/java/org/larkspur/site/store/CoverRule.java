package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Decides whether the totals of some new groups may be served beside all that a site has served before: no combination of them may
 * rest on too few rows.
 *
 * <p>Rows that were in just the same served groups form a <i>class</i>. Take a class as it was when the view was last served. One of its
 * rows <i>moves</i> if its groups since then, the new ones too, differ from those of most of the class. So does a row that has arrived
 * since. A combination that weighs a mover unlike the rest of its class cannot cancel both. Now take movers that moved alike in all
 * groups but one. A combination that uses that one can cancel only those that it takes, or those that it does not. So it rests on at least
 * the smaller sides, which are the group's <i>cover</i>. A group with enough is set aside, and the others are judged without it. One whose
 * total follows from the others' needs none.
 *
 * <p>A class is named by the sum of a random mark for each of its groups, so rows moved alike if their names changed by the same amount.
 */
final class CoverRule {
    static final long NEVER_SERVED = 0;

    /** Rows whose class is not known any more. They give no cover. */
    static final long UNKNOWN = -1;

    /** A name must fit in a cell. */
    private static final long NAMES = (1L << 52) - 1;

    private static final double ROUNDING = 1e-6;

    /** Rows that are in the same groups, with their class now and when the view was last served. */
    record Atom(long ofClass, long classThen, long rows) {}

    /** Rows that are in the groups of one atom, while most of their class are in those of another, its base. */
    private static final class Mover {
        private final int atom;
        private final int base;
        private double rows;
        /** The marks of its groups less those of its base's, without the groups that were set aside. */
        private long moves;

        Mover(int atom, int base, long moves) {
            this.atom = atom;
            this.base = base;
            this.moves = moves;
        }

        int moveIn(BitSet group) {
            return (group.get(atom) ? 1 : 0) - (base >= 0 && group.get(base) ? 1 : 0);
        }
    }

    private final List<Atom> atoms;
    private final List<BitSet> served;
    private final long least;

    /** @param served some of the groups that were served, each as a set of atoms */
    CoverRule(List<Atom> atoms, List<BitSet> served, long least) {
        this.atoms = atoms;
        this.served = served;
        this.least = least;
    }

    /** The class of a row that is in one more group. */
    static long with(long ofClass, long partition, long group) {
        return ofClass == UNKNOWN ? UNKNOWN : (ofClass + markOf(partition, group)) & NAMES;
    }

    private static long markOf(long partition, long group) {
        return new SplittableRandom(partition + group).nextLong();
    }

    /**
     * Empty if one view's groups may be served. Otherwise the most cover among those that have too little.
     *
     * <p>Its parts add up to the whole book, so either one part or the whole follows from the rest. The first gives cover for the months
     * in which the view has waited, and the second for a part from which rows only leave. Each is a proof.
     *
     * @param beside the groups of the views that the same version serves, the whole book's first
     */
    OptionalLong shortCoverOf(List<BitSet> groups, List<List<BitSet>> beside) {
        OptionalLong cover = shortCoverAmong(Stream.concat(beside.stream(), Stream.of(groups)), groups);
        return cover.isEmpty()
                        || beside.isEmpty()
                        || shortCoverAmong(Stream.concat(beside.stream().skip(1), Stream.of(groups)), groups)
                                .isPresent()
                ? cover
                : OptionalLong.empty();
    }

    private OptionalLong shortCoverAmong(Stream<List<BitSet>> all, List<BitSet> judged) {
        List<BitSet> open = independentAmong(all.flatMap(List::stream).toList());
        List<Long> marks = new ArrayList<>(
                new SplittableRandom(-1).longs(open.size()).boxed().toList());
        List<Mover> movers = moversIn(open, marks);
        while (!Collections.disjoint(open, judged)) {
            int before = open.size();
            double most = 0;
            for (int at = open.size() - 1; at >= 0; at--) {
                double cover = coverOf(open.get(at), marks.get(at), movers) + ROUNDING;
                if (cover >= least) {
                    BitSet group = open.remove(at);
                    long mark = marks.remove(at);
                    movers.forEach(mover -> mover.moves -= mark * mover.moveIn(group));
                } else if (judged.contains(open.get(at))) {
                    most = Math.max(most, cover);
                }
            }
            if (open.size() == before) {
                return OptionalLong.of((long) most);
            }
        }
        return OptionalLong.empty();
    }

    private static double coverOf(BitSet group, long mark, List<Mover> movers) {
        Map<Long, double[]> alike = new HashMap<>();
        for (Mover mover : movers) {
            int move = mover.moveIn(group);
            alike.computeIfAbsent((mover.moves - mark * move) & NAMES, _ -> new double[3])[move + 1] += mover.rows;
        }
        double[] cover = {0};
        alike.forEach((others, rows) -> {
            double cancelled = others == 0 ? rows[1] : Math.max(rows[1], Math.max(rows[0], rows[2]));
            cover[0] += rows[0] + rows[1] + rows[2] - cancelled;
        });
        return cover[0];
    }

    /** A class has no more movers than rows that they are measured against, since a combination could cancel those in their place. */
    private List<Mover> moversIn(List<BitSet> groups, List<Long> marks) {
        long[] names = atoms.stream().mapToLong(Atom::ofClass).toArray();
        for (int at = 0; at < groups.size(); at++) {
            long mark = marks.get(at);
            groups.get(at).stream().forEach(atom -> names[atom] += mark);
        }
        Map<Long, Map<Long, Mover>> classes = new HashMap<>();
        for (int at = 0; at < atoms.size(); at++) {
            Atom own = atoms.get(at);
            int atom = at;
            if (own.ofClass != UNKNOWN) {
                Map<Long, Mover> kinds = classes.computeIfAbsent(own.classThen, _ -> new HashMap<>());
                kinds.computeIfAbsent(names[at] & NAMES, name -> new Mover(atom, -1, name)).rows += (double) own.rows;
            }
        }
        Map<Long, Mover> pooled = new HashMap<>();
        classes.forEach((then, kinds) -> {
            Mover base = then == NEVER_SERVED
                    ? new Mover(-1, -1, 0)
                    : kinds.values().stream()
                            .reduce((one, other) -> other.rows > one.rows ? other : one)
                            .orElseThrow();
            double others =
                    kinds.values().stream().mapToDouble(kind -> kind.rows).sum() - base.rows;
            double share = then == NEVER_SERVED || others <= base.rows ? 1 : base.rows / others;
            for (Mover kind : kinds.values()) {
                long moves = (kind.moves - base.moves) & NAMES;
                pooled.computeIfAbsent(moves, _ -> new Mover(kind.atom, base.atom, moves)).rows += share * kind.rows;
            }
        });
        return List.copyOf(pooled.values());
    }

    /** Those that are no combination of served groups and earlier ones, by Cholesky's factoring of their overlaps. */
    private List<BitSet> independentAmong(List<BitSet> groups) {
        List<BitSet> basis = new ArrayList<>();
        List<double[]> factor = new ArrayList<>();
        served.forEach(group -> extend(basis, factor, group));
        int known = basis.size();
        groups.forEach(group -> extend(basis, factor, group));
        return new ArrayList<>(basis.subList(known, basis.size()));
    }

    private static void extend(List<BitSet> basis, List<double[]> factor, BitSet group) {
        double[] row = new double[basis.size() + 1];
        double rest = group.cardinality();
        for (int i = 0; i < basis.size(); i++) {
            BitSet shared = (BitSet) group.clone();
            shared.and(basis.get(i));
            double overlap = shared.cardinality();
            for (int j = 0; j < i; j++) {
                overlap -= row[j] * factor.get(i)[j];
            }
            row[i] = overlap / factor.get(i)[i];
            rest -= row[i] * row[i];
        }
        if (rest > ROUNDING) {
            row[basis.size()] = Math.sqrt(rest);
            basis.add(group);
            factor.add(row);
        }
    }
}
