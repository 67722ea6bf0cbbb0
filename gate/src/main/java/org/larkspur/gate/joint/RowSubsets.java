package org.larkspur.gate.joint;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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

    /** The first candidates are the supports of the cells, in order. */
    RowSubsets(Aspects aspects, List<Levels> levels, long firstNewRow) {
        for (int cell = 0; cell < aspects.cells(); cell++) {
            add(RowSubset.differing(aspects, cell, 0), Outline.Role.SUPPORT);
        }
        add(RowSubset.differing(aspects, aspects.columns(), 0), Outline.Role.COHORT);
        add(RowSubset.outside(aspects), Outline.Role.OUTSIDE);
        for (Levels some : levels) {
            some.sets(aspects)
                    .forEach(set -> add(set, some.isFilter() ? Outline.Role.LEVEL : Outline.Role.OTHER_CODES));
        }
        if (firstNewRow > 0) {
            List.copyOf(candidates).forEach(candidate -> add(candidate.set.from(firstNewRow), candidate.role));
        }
    }

    void measure(double[] row) {
        long tag = tags.nextLong();
        for (Candidate candidate : candidates) {
            if (candidate.set.contains(row)) {
                candidate.rows++;
                candidate.tags += tag;
            }
        }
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
