package org.larkspur.site.policy;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;

/** What one policy lets one job ask. */
public interface Screen {
    /**
     * @param mustBeOpen steps of the fragment whose broadcast values the script must not fix
     * @return nothing if the fragment may run
     */
    Optional<Verdict> objectionTo(Fragment fragment, Set<RowExpr> mustBeOpen);

    /** All of a step's fragments have been screened, so what it does not retain may be forgotten. */
    default void screened(Work work) {}

    /** Why it may ask nothing at all. */
    default Optional<Refusal> objection() {
        return Optional.empty();
    }

    /** The job gets no answer until the rows have passed these. */
    default List<Probe> probes() {
        return List.of();
    }

    /** Nor unless the rows have none of these. */
    default List<Rarity> rarities() {
        return List.of();
    }

    /**
     * What a procedure's arguments are for.
     *
     * @param label its columns, unless its counts are exempt from the {@link CellRule}
     * @param weights and offsets, for which the owner has vouched
     * @param scoresAModel whether its coefficients come from an earlier fit
     */
    record Roles(Set<StoredColumn> label, Set<RowExpr> weights, boolean scoresAModel) {}

    default Roles roles() {
        return new Roles(Set.of(), Set.of(), false);
    }

    /** For a call of a procedure, those that its arguments put on this site's rows. */
    default Optional<Set<RowExpr>> conditions() {
        return Optional.empty();
    }

    /** Those of the conditions that every row of the call must meet. */
    default Set<RowExpr> cohort() {
        return Set.of();
    }

    /** The conditions of each cohort that is known before the first step. */
    default List<List<RowExpr>> conjunctions() {
        return List.of();
    }

    /** Whether the call asks for the newest rows that may be counted, and reads no outcome. */
    default boolean onlyCounts() {
        return false;
    }

    /** For the library, which searches for its bins. Any other script's tests are those that the owner has read. */
    default Optional<Splits> splits() {
        return Optional.empty();
    }

    /** Whether the script is the library's, and lets the analyst see counts by a score's bands only once they are blurred. */
    default boolean blursBands() {
        return false;
    }

    record Shut(Refusal refusal) implements Screen {
        @Override
        public Optional<Verdict> objectionTo(Fragment fragment, Set<RowExpr> mustBeOpen) {
            return Optional.of(new Verdict.Refused(refusal));
        }

        @Override
        public Optional<Refusal> objection() {
            return Optional.of(refusal);
        }
    }
}
