package org.larkspur.site.policy;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.Lineage;

/**
 * Decides when one check takes a division's {@link PairCounts}. Counting them reads all the rows, while most comparisons end within a
 * few blocks. So unless the counts are known, the check first compares row by row, until that has cost as much as they would.
 */
final class PairLookup {
    /** One pass of the counts takes about as long as one thread needs to compare so many pairs in every row. */
    private static final int PAIRS_OF_A_PASS = 16;

    private static final Findings.Kind<PairCounts> COUNTS = new Findings.Kind<>("pair counts", PairCounts::bytes);

    private final Findings findings;
    private final Passes passes;
    private final Division division;
    private final Supplier<List<StoredColumn>> columns;
    private final Findings.Question<PairCounts> question;
    private Optional<PairCounts> counts = Optional.empty();
    private long compared;

    PairLookup(Findings findings, Division division, Segments segments, Passes passes) {
        this.passes = passes;
        this.findings = findings;
        this.division = division;
        this.columns = () -> segments.columnsBeside(division.table().holding().dataset());
        this.question = COUNTS.about(
                Lineage.of("pairs")
                        .add(division.parts().lineage())
                        .add(division.end())
                        .add(segments.lineage())
                        .build(),
                0);
    }

    /** Call it after each block, with the number of pairs that are still being compared. */
    Optional<PairCounts> insteadOf(int pairs) {
        compared += pairs;
        if (counts.isEmpty()
                && pairs > 0
                && (compared >= (long) PAIRS_OF_A_PASS * division.table().blocks()
                        || findings.known(question).isPresent())) {
            counts = Optional.of(findings.read(question, () -> new PairCounts(columns.get(), division, passes)));
            findings.workspace().take(counts.get().bytes());
        }
        return counts;
    }
}
