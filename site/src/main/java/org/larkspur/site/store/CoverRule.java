package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * Decides whether the totals of some new groups may be served beside all that a site has served before: no combination of them may
 * rest on too few rows.
 *
 * <p>Rows that were in just the same served groups form a <i>class</i>, so earlier totals weigh them alike. A row <i>moves</i> if it was
 * never served, or if its new groups differ from those of most of its class. A combination that weighs a mover unlike the rest of its
 * class cannot cancel both. Now take movers that moved alike in all the other new groups. If one more group parts them, a combination
 * that uses it can cancel only one side. So it rests on at least the smaller sides, which are that group's <i>cover</i>. A group with
 * enough is set aside, and the others are judged without it. One whose total follows from the others' needs none.
 */
final class CoverRule {
    static final int NEVER_SERVED = 0;

    /** Rows whose class is not known any more. They give no cover. */
    static final int UNKNOWN = -1;

    private static final double ROUNDING = 1e-6;

    /** Rows of one class that are in the same groups. */
    record Atom(int ofClass, long rows) {}

    /** Rows that are in the groups of one atom, while most of their class are in those of another, its base. */
    private static final class Mover {
        private final int atom;
        private final int base;
        private double rows;
        /** A hash of its moves in the groups that are still to be judged. It is 0 if it has none. */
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

    /** Empty if they may be served. Otherwise the most cover among those that have too little. */
    OptionalLong shortCoverOf(List<BitSet> groups) {
        List<BitSet> open = independentAmong(groups);
        List<Long> marks = new ArrayList<>(
                new SplittableRandom(0).longs(open.size()).boxed().toList());
        List<Mover> movers = moversIn(open, marks);
        while (!open.isEmpty()) {
            double most = 0;
            for (int at = open.size() - 1; at >= 0; at--) {
                double cover = coverOf(open.get(at), marks.get(at), movers) + ROUNDING;
                if (cover >= least) {
                    BitSet group = open.remove(at);
                    long mark = marks.remove(at);
                    movers.forEach(mover -> mover.moves -= mark * mover.moveIn(group));
                }
                most = Math.max(most, cover);
            }
            if (most < least) {
                return OptionalLong.of((long) most);
            }
        }
        return OptionalLong.empty();
    }

    private static double coverOf(BitSet group, long mark, List<Mover> movers) {
        Map<Long, double[]> alike = new HashMap<>();
        for (Mover mover : movers) {
            int move = mover.moveIn(group);
            alike.computeIfAbsent(mover.moves - mark * move, _ -> new double[3])[move + 1] += mover.rows;
        }
        double[] cover = {0};
        alike.forEach((others, rows) -> cover[0] +=
                rows[0] + rows[1] + rows[2] - (others == 0 ? rows[1] : Math.max(rows[1], Math.max(rows[0], rows[2]))));
        return cover[0];
    }

    /** A class has no more movers than rows that they are measured against, since a combination could cancel the movers and not those. */
    private List<Mover> moversIn(List<BitSet> groups, List<Long> marks) {
        long[] signatures = new long[atoms.size()];
        for (int at = 0; at < groups.size(); at++) {
            long mark = marks.get(at);
            groups.get(at).stream().forEach(atom -> signatures[atom] += mark);
        }
        Map<Integer, Map<Long, Mover>> classes = new HashMap<>();
        for (int at = 0; at < atoms.size(); at++) {
            int atom = at;
            classes.computeIfAbsent(atoms.get(at).ofClass, _ -> new HashMap<>())
                            .computeIfAbsent(signatures[at], signature -> new Mover(atom, -1, signature))
                            .rows +=
                    (double) atoms.get(at).rows;
        }
        classes.remove(UNKNOWN);
        Map<Long, Mover> pooled = new HashMap<>();
        classes.forEach((ofClass, kinds) -> {
            Mover base = ofClass == NEVER_SERVED
                    ? new Mover(-1, -1, 0)
                    : kinds.values().stream()
                            .reduce((one, other) -> other.rows > one.rows ? other : one)
                            .orElseThrow();
            double others =
                    kinds.values().stream().mapToDouble(kind -> kind.rows).sum() - base.rows;
            double share = ofClass == NEVER_SERVED || others <= base.rows ? 1 : base.rows / others;
            for (Mover kind : kinds.values()) {
                pooled.computeIfAbsent(kind.moves - base.moves, moves -> new Mover(kind.atom, base.atom, moves)).rows +=
                        share * kind.rows;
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
