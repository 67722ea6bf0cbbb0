package org.larkspur.gate.joint;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.protocol.PeerWire.Outline;

/**
 * The sets of this site's rows whose overlaps with the peer's the rules ask about. Many have the same rows, as do all the
 * dense columns of a cohort, and those are found by giving each row a random tag and adding up each set's tags.
 */
final class RowSubsets {
    private static final int MOST_SETS = 1 << 14;

    /** Each takes about 100 bytes. */
    private static final int MOST_CANDIDATES = 1 << 18;

    private record Fingerprint(long rows, long tags) {}

    private static final class Candidate {
        final RowSubset set;
        final Outline.Role role;
        long rows;
        long tags;

        Candidate(RowSubset set, Outline.Role role) {
            this.set = set;
            this.role = role;
        }

        Fingerprint fingerprint() {
            return new Fingerprint(rows, tags);
        }
    }

    /** Secret, so that nobody can aim at two sets with the same sum. */
    private final SplittableRandom tags = new SplittableRandom(new SecureRandom().nextLong());

    private final List<Candidate> candidates = new ArrayList<>();

    /** By part, and then by the first row of a batch: each candidate's rows there, and the sum of their tags. */
    private final Map<Integer, NavigableMap<Long, long[][]>> pieces = new TreeMap<>();

    private final NavigableSet<Long> batches = new TreeSet<>(List.of(0L));

    /**
     * The first candidates are the supports of the cells, in order.
     *
     * @param levels those of the plain columns come first
     */
    RowSubsets(Aspects aspects, List<Levels> levels, List<Long> batches) {
        this.batches.addAll(batches);
        for (int cell = 0; cell < aspects.cells(); cell++) {
            add(RowSubset.differing(aspects, cell, 0), Outline.Role.SUPPORT);
        }
        add(RowSubset.differing(aspects, aspects.columns(), 0), Outline.Role.COHORT);
        add(RowSubset.outside(aspects), Outline.Role.OUTSIDE);
        aspects.presences().forEach(aspect -> add(RowSubset.differing(aspects, aspect, 0), Outline.Role.PRESENT));
        for (Levels some : levels) {
            some.sets(aspects)
                    .forEach(set -> add(set, some.isFilter() ? Outline.Role.LEVEL : Outline.Role.OTHER_CODES));
        }
        aspects.label().ifPresent(label -> {
            add(RowSubset.differing(aspects, label, 0), Outline.Role.CLASS);
            add(RowSubset.differing(aspects, label, 1), Outline.Role.CLASS);
            int[] raw = aspects.judged().limit(aspects.columns()).toArray();
            for (int col = 0; col < raw.length; col++) {
                if (!levels.get(col).isFilter()) {
                    add(RowSubset.differing(aspects, raw[col], 0), Outline.Role.AMOUNT);
                }
            }
        });
    }

    void measure(double[] row) {
        long tag = tags.nextLong();
        long[][] piece = pieces.computeIfAbsent(Aspects.partOf(row), _ -> new TreeMap<>())
                .computeIfAbsent(batches.floor(Aspects.positionOf(row)), _ -> newPiece());
        for (int i = 0; i < candidates.size(); i++) {
            if (candidates.get(i).set.contains(row)) {
                piece[0][i]++;
                piece[1][i] += tag;
            }
        }
    }

    private long[][] newPiece() {
        if (pieces.values().stream().mapToLong(Map::size).sum() * candidates.size() > MOST_CANDIDATES) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
        return new long[2][candidates.size()];
    }

    /** Once all rows are measured, adds each set again for each part's rows from each batch on. */
    void addThoseOfParts() {
        int wholeSets = candidates.size();
        pieces.forEach((part, own) -> {
            for (int i = 0; i < wholeSets; i++) {
                Candidate whole = candidates.get(i);
                Candidate newer = new Candidate(whole.set, whole.role);
                for (long firstRow : own.descendingKeySet()) {
                    Candidate since = new Candidate(whole.set.within(part, firstRow), whole.role);
                    since.rows = newer.rows + own.get(firstRow)[0][i];
                    since.tags = newer.tags + own.get(firstRow)[1][i];
                    candidates.add(since);
                    newer = since;
                }
                whole.rows += newer.rows;
                whole.tags += newer.tags;
            }
        });
    }

    /** In the order of the outline, which is the same in every try. */
    List<RowSubset> distinct() {
        return alike().values().stream().map(same -> same.getFirst().set).toList();
    }

    /** For each cell of a row, the position of its support in the outline, or -1 if it is empty. */
    int[] supports(int cells) {
        Map<Fingerprint, Integer> positions = new HashMap<>();
        alike().keySet().forEach(fingerprint -> positions.put(fingerprint, positions.size()));
        return candidates.stream()
                .limit(cells)
                .mapToInt(candidate -> positions.getOrDefault(candidate.fingerprint(), -1))
                .toArray();
    }

    /** A size is rounded down to a multiple of the threshold, unless the set is all the rows. */
    List<Outline.RowSet> outline(Rules rules, long all) {
        Map<Fingerprint, List<Candidate>> alike = alike();
        if (alike.size() > MOST_SETS) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
        return alike.values().stream()
                .map(same -> {
                    long rows = same.getFirst().rows;
                    long rounded = Math.min(rows, all - rules.threshold()) / rules.threshold() * rules.threshold();
                    return Outline.RowSet.newBuilder()
                            .setLeastRows(rows == all ? all : rounded)
                            .addAllRoles(same.stream()
                                    .map(candidate -> candidate.role)
                                    .distinct()
                                    .toList())
                            .build();
                })
                .toList();
    }

    private void add(RowSubset set, Outline.Role role) {
        candidates.add(new Candidate(set, role));
    }

    private Map<Fingerprint, List<Candidate>> alike() {
        return candidates.stream()
                .filter(candidate -> candidate.rows > 0)
                .collect(Collectors.groupingBy(Candidate::fingerprint, LinkedHashMap::new, Collectors.toList()));
    }
}
