package org.larkspur.coordinator.driver;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Gradients;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.coordinator.sums.CellSum;
import org.larkspur.coordinator.sums.TableSum;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Reply;

/** Merges the sites' partials. It is the only edge from the sites to the centre. */
final class Combine {

    /** @param rows of the dataset, at all its sites */
    Combined of(Partials partials, long rows) throws InterruptedException {
        Optional<LarkspurException> refusal = partials.refusal();
        if (refusal.isPresent()) {
            return new Combined.Exact(new Reply.Refused(refusal.get()));
        }
        return switch (partials.fragment()) {
            case Fragment.Sums _ ->
                new Combined.Summed(partials.cellSum().total().ofPlainSums());
            case Fragment.Cross _, Fragment.KeptGramProduct _ -> product(partials, rows);
            case Fragment.LogisticPath _, Fragment.Curvature _ ->
                new Combined.Exact(new Reply.Value(partials.cellSum().total().sum()));
            case Fragment.Extremes extremes ->
                new Combined.Exact(
                        new Reply.Value(extreme(partials.cells(), extremes.greatest() ? BinaryOp.MAX : BinaryOp.MIN)));
            case Fragment.Groups groups -> new Combined.Exact(new Reply.Value(common(groups, partials.cells())));
            case Fragment.LogitFit _ -> throw new IllegalArgumentException("no site is sent a whole fit");
            case Fragment.Moments _ -> table(partials, rows);
        };
    }

    /** The sites keep the digits of any product but a gradient, or tell the size at which they have rounded it. */
    private static Combined product(Partials partials, long rows) {
        CellSum cells = partials.cellSum();
        Total sum = cells.total();
        Total varied = sum.ofProducts();
        if (partials.fragment() instanceof Fragment.KeptGramProduct || !Gradients.mayBeSummedBy(partials.fragment())) {
            return new Combined.Summed(varied, Optional.empty(), partials.variances());
        }
        Total repeated = sum.ofTermsThatMayRepeat(rows, cells.likelySizes(rows))
                .ofToldTermsThatMayRepeat(rows, cells.cancelled())
                .ofProducts();
        return new Combined.Summed(
                varied,
                Optional.of(Matrix.row(repeated.magnitudes()))
                        .filter(sizes -> !Arrays.equals(sizes.values(), varied.magnitudes())),
                partials.variances());
    }

    private static Matrix common(Fragment.Groups asked, List<Matrix> parts) {
        List<GroupList> lists =
                parts.stream().map(part -> GroupList.of(asked, part)).toList();
        return GroupList.common(asked, lists).toCells(asked).values();
    }

    private static Matrix extreme(List<Matrix> parts, BinaryOp function) {
        double[] cells = parts.getFirst().values().clone();
        parts.forEach(part -> Arrays.setAll(cells, col -> function.apply(cells[col], part.get(0, col))));
        return Matrix.row(cells);
    }

    private Combined table(Partials partials, long rows) throws InterruptedException {
        if (!(partials.answers().getFirst() instanceof TableSum sum && sum.isMerged())) {
            Fragment table = partials.fragment();
            MemoryAccount.current()
                    .hold(this, (long) TableSum.ARRAYS_OF_A_MERGE * table.resultRows() * table.resultCols());
        }
        Combined table = partials.tableSum().merged(Set.copyOf(partials.sites()), rows);
        MemoryAccount.current().hold(this, 0);
        return table;
    }
}
