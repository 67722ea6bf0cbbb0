package org.larkspur.language.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.RefusalDetail;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;

/**
 * Finds the columns behind a refusal that is about to fail the job. It asks for them one by one, as the analyst could, so
 * the sites tell nothing new and log every question. The answers are thrown away (journal/0251).
 */
final class RefusalDiagnosis {
    private static final int MAX_PROBES = 1000;
    private static final int MAX_NAMED = 8;

    private final LarkspurException failure;
    private final Catalog catalog;
    private final Fragment asked;

    /** A round trip each, from the plainest cause to the most involved. The first in which something is refused decides. */
    private final Deque<List<Probe>> rounds = new ArrayDeque<>();

    private final List<Probe> refused = new ArrayList<>();

    RefusalDiagnosis(LarkspurException failure, Fragment fragment, Catalog catalog) {
        this.failure = failure;
        this.catalog = catalog;
        this.asked = fragment;
        FederationMap base = catalog.map(fragment.cohort().base());
        // Across sites, each question would be a masked product.
        boolean local =
                RowExpr.datasetsOf(fragment.roots()).stream().map(catalog::map).allMatch(base::liesWith);
        Cohort cohort = local ? fragment.cohort() : Cohort.allOf(base.dataset());
        rounds.add(cohort.filters().stream()
                .map(filter -> new Probe(
                        new Fragment.Sums(new Cohort(cohort.base(), List.of(filter)), RowExpr.ONE),
                        filter,
                        Cause.FILTER))
                .toList());
        rounds.add(fragment.operands().stream()
                .distinct()
                .flatMap(operand -> eachColumn(
                        operand,
                        Cause.COLUMN,
                        column -> fragment.operands().size() > 1
                                ? new Fragment.Sums(cohort, column)
                                : fragment.with(cohort, List.of(column))))
                .toList());
        if (local && fragment instanceof Fragment.Cross(Cohort _, RowExpr left, RowExpr right)) {
            rounds.add(
                    left.equals(right)
                            ? eachColumn(left, Cause.COLUMN, column -> new Fragment.Cross(cohort, column, column))
                                    .toList()
                            : List.of());
            RowExpr wide = left.cols() >= right.cols() ? left : right;
            RowExpr narrow = left.cols() >= right.cols() ? right : left;
            rounds.add(eachColumn(wide, Cause.PAIR, column -> new Fragment.Cross(cohort, column, narrow))
                    .toList());
        }
        rounds.removeIf(round ->
                round.isEmpty() || failure.refusal().orElseThrow().rule().equals(Refusal.FINE_FOLDS.name()));
    }

    /** @throws LarkspurException the refusal, once there is no more to ask */
    Progress advance() {
        if (refused.isEmpty() && !rounds.isEmpty()) {
            List<Probe> round = rounds.remove();
            if (!round.getFirst().fragment.equals(asked)) {
                return new Progress.Waiting(List.copyOf(round));
            }
            refused.add(round.getFirst());
        }
        List<RefusalDetail.Culprit> columns = refused.stream()
                .flatMap(probe -> Provenance.of(probe.column, catalog).stream())
                .distinct()
                .toList();
        if (columns.isEmpty()) {
            throw failure;
        }
        String names = columns.stream().limit(MAX_NAMED).map(Object::toString).collect(Collectors.joining(", "));
        String more = columns.size() > MAX_NAMED ? " and " + (columns.size() - MAX_NAMED) + " more" : "";
        Cause cause = refused.getFirst().cause;
        throw failure.naming(columns, ". " + cause.words + " " + names + more, hintFor(cause, columns));
    }

    private String hintFor(Cause cause, List<RefusalDetail.Culprit> columns) {
        if (cause == Cause.FILTER) {
            return "Change the filter, so that it takes and leaves at least 50 rows, or none, at every site.";
        } else if (cause == Cause.PAIR) {
            return "Each column passes alone, but too few rows have it together with a column of the other factor, such as a rare level with the label. Pool it with another, or leave it out.";
        }
        return columns.stream().allMatch(column -> column.level() != null)
                ? "Pool the level with another, or leave it out: some site has only a few rows with it, or without it."
                : failure.hint();
    }

    private Stream<Probe> eachColumn(RowExpr operand, Cause cause, Function<RowExpr, Fragment> question) {
        return IntStream.range(0, Math.min(operand.cols(), MAX_PROBES / 2))
                .mapToObj(operand::column)
                .map(column -> new Probe(question.apply(column), column, cause));
    }

    private enum Cause {
        FILTER("The cause is the filter on"),
        COLUMN("The cause is"),
        PAIR("The cause is the product with");

        private final String words;

        Cause(String words) {
            this.words = words;
        }
    }

    private final class Probe implements Demand {
        private final Fragment fragment;
        private final RowExpr column;
        private final Cause cause;

        Probe(Fragment fragment, RowExpr column, Cause cause) {
            this.fragment = fragment;
            this.column = column;
            this.cause = cause;
        }

        @Override
        public Fragment fragment() {
            return fragment;
        }

        @Override
        public int line() {
            return failure.line();
        }

        @Override
        public boolean speculative() {
            return true;
        }

        @Override
        public void supply(Matrix value) {}

        @Override
        public void refuse(LarkspurException reason) {
            if (reason.code() == ErrorCode.TOO_FEW_ROWS) {
                refused.add(this);
            }
        }
    }
}
